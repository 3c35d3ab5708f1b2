# A keeper that had just started answered `no leader`

**Who found it.** An independent check of rolling restarts, as a lead. It showed only with several shards at a load average near 300, and on 0.2.0 too.

**How it showed.** Calls that reached a keeper just after its start got `no leader` 2.3 s after that start, though the leader served throughout. Nothing was lost.

**Cause.** With several shards, a keeper refuses at once after 2.1 s without a leader, so that one shard's calls do not crowd out the others'. That time ran from its start, while a link may take 3 s to open.

**Fix.** Until a keeper has first been served, an outage counts only from 3.5 s after its start. A call thus waits until its own deadline.

**Test.** `a_keeper_that_has_just_started_does_not_take_slow_links_for_an_outage` in the simulator.

**Cost.** A keeper that starts during an outage holds calls for 3.5 s longer before it refuses at once. One whose links take over 5 s still fails them.
