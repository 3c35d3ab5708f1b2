# OP5: a move onto a keeper that never caught up could not be cancelled

**How it showed.** The newcomer had its place, and then nothing more got in to it, while its own heartbeats still got out. `rebalance --cancel` and
`rebalance --drain NEWCOMER` both said "waiting for keeper-4 to retire" for ever.

**Who found it.** An independent search for bugs in 0acf3d4.

**Cause.** The leader dropped an unwanted keeper only if that was silent or had retired. A keeper retires by the configuration in its own log, and this one
never got that far.

**Fix.** The leader gives a keeper that is to leave 3.5 s to retire, and then drops it whatever it says. It never drops itself. Three more things stood in the way of a cancellation:

- An unwanted newcomer stayed until three others were current. The membership now [marks the newcomer](draining-two-dead-keepers.md), and it may always leave.
- `--cancel` told the newcomer from the others by a comment in the file, so it failed for a move made by hand. It now goes by the mark, and the comment is gone.
- A newcomer that hears no keeper could win an election, and would then neither hear of the cancellation nor find a successor. It now waits 4.9 s longer than the others.

If such a newcomer leads all the same, because no other keeper could, it stays until it hears one. Stopping it ends that.

**Tests.** `TestAMoveToAKeeperThatNeverCatchesUpIsCancelled` and `...IsRedirected` failed before the fix. In the simulator, `story/cancelling.rs` ends two seeds in five of
`--seating moving` with a move whose newcomer dies or hears no keeper, or with a drain of dead machines, and `story/moves.rs` has five new scripts.
Each new rule has [a mutant](../../docs/safeguards.md), which was applied by hand and caught by a script or a unit test. 1,500 seeds passed, and 700 with `--liars`.
The model check has no keepers' places, and was not run.

**Cost.** A keeper that is dropped without having retired may be relaying the log, and its followers then turn to another as after a crash. If the three other keepers are all down
in mid-move, the newcomer takes over 4.9 s later than it did.
