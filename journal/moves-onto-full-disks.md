# A move took the room of the shards that were there (RC3, RC4)

**How it showed.** Draining a keeper onto disks without room ended the three other keepers, at every start (RC3). A shard that moved onto an acceptor
filled it until it turned away the shares of its own shards, and two crashes then stopped those (RC4).

**Cause.** A newcomer wrote on through the reserve, like a member.

**Fix.** A learner stops a quarter of a reserve or more before the disk would be low. An acceptor knows from its opening that it is one. No keeper is marked
as the newcomer, so a keeper counts as a learner while it is behind, the spare place is taken, and all the others keep up. A member that was wiped still catches up.

**Tests.** `TestAMoveDoesNotFillTheKeepersDisks` and `TestAMoveDoesNotFillTheAcceptorsDisks`.

**Cost.** Such a move waits until there is room or it is cancelled. `rebalance` does not yet refuse it beforehand, and `status` says only that the newcomer is catching up.
A keeper that replaces one which is down is no learner by this rule, and stops only at the last eighth of the reserve.

## Tests of what is still open

`TestARebalanceThatCannotFitIsRefused` is expected to fail: `rebalance` begins to move shards of 60 MB onto disks with 32 MiB free, and says when it expects to be done.
