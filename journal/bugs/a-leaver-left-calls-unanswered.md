# TA5: `rebalance` left writes in doubt, and failed reads, with no fault

**Who found it.** An independent check of recorded requests.

**How it showed.** A shard moved off its leader. At a keeper outside that shard, puts got `request timed out` and reads `no leader`, in 7 of 10 moves.

**Cause.** The leaver said that it had retired as its term ended, and the new leader dropped it in its first step. Calls that had been forwarded to it still waited there, and no answer could reach it any more.

**Fix.** A leaver says so only once it has had no term and no request for half an `election_timeout` (`keeper/reconfiguration.rs`). Other keepers ask who leads every 50 ms, so by then they call elsewhere. No message changed.

A leaver that never says so is dropped as overdue. That took five `election_timeout`s, which is less than a call may last. It now takes `request_timeout` and one `election_timeout`, when each call that the leaver had is over.

**Tests.** `a_leader_that_is_moved_away_answers_every_call_before_it_leaves` and `a_leaver_is_not_dropped_while_its_write_may_yet_be_answered` in the simulator.

**Cost.** A move off a leader takes about 0.4 s longer. A leaver that is too far behind to know of its move is dropped after 5.7 s by default, not 3.5.
