# TA5: `rebalance` left writes in doubt, and failed reads, with no fault

**Who found it.** An independent check of recorded requests.

**How it showed.** A shard moved off its leader. At a keeper outside that shard, puts got `request timed out` and reads `no leader`, in 7 of 10 moves.

**Cause.** The leaver said that it had retired as its term ended, and the new leader dropped it in its first step. Calls that had been forwarded to it still waited there, and no answer could reach it any more.

**Fix.** A leaver says so only once it has had no term and no request for half an `election_timeout` (`keeper/reconfiguration.rs`). Other keepers ask who leads every 50 ms, so by then they call elsewhere. No message changed.

**What stays.** A leaver that still has calls after five `election_timeout`s is dropped as overdue, and those calls fail.

**Test.** `a_leader_that_is_moved_away_answers_every_call_before_it_leaves` in the simulator.

**Cost.** A move off a leader takes about 0.4 s longer.
