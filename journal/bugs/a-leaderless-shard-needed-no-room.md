# A shard without a leader needed no room

**Who found it.** `./check`. `TestMovesOffADeadKeeperWaitForRoom` failed once: `apply` named only two of the three keepers as short.

**How it showed.** Just after a keeper's death, `apply` and `rebalance --drain` could begin a move onto a disk that cannot take it. Nothing is lost: such a move waits.

**Cause.** The check of room took a shard's size from its leader, and took it as 0 if there was none. The test kills a keeper and runs `apply` at once, so it raced the election.

**Fix.** Without a leader, the size is the most that any keeper holds (`Survey::live_bytes`).

**Test.** `a_shard_whose_leader_has_just_died_is_not_taken_for_empty`. The scenario is unchanged.

**Wrong guess.** That the third keeper had missed the census.
