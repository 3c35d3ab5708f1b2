# OP6: draining two dead keepers never ended

**How it showed.** `rebalance --drain keeper-1 --drain keeper-2` said "waiting for keeper-2 to catch up, before keeper-1 leaves" for ever. So did a drain of a dead
keeper together with the dead newcomer of an earlier move, be that a keeper or an acceptor.

**Who found it.** An independent search for bugs in 0acf3d4.

**Cause.** Nothing told the newcomer from the other keepers, so a keeper left only once three others were there. Any dead keeper therefore held up every move of a keeper.
And `rebalance` looked only at a shard's next move to see whether it replaced the one that was stuck.

**Fix.** The membership marks the newcomer. Another keeper leaves once the newcomer is current, whatever the rest do, so the shard never has fewer current keepers for having moved.
A silent keeper used to be dropped as soon as the newcomer answered, or its place was wanted. It now stays until the newcomer is current too, so the move can be cancelled until then.
`rebalance` commits a shard's moves as far as the last one that takes it off an awaited newcomer.

**Tests.** `TestTwoDeadKeepersAreDrained`, `TestAnyTwoDeadMachinesAreDrained` (its two cases with a dead newcomer) and `TestMovesWaitForNoThirdKeeper` failed before the fix.
The simulator [drains dead machines](a-move-that-could-not-be-cancelled.md) too.

**Cost.** The membership, and so every opening, grows by a byte or two. That changes the hard state, the directory and the protocol, within a change of format that was due anyway: a folder
written earlier in the round has the same stamp, and cannot be read. Two dead keepers of one shard are replaced one after the other, and `rebalance` returns only once their successors have caught up.
