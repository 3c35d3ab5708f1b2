# K187: a candidate fetches again what it was being fed

**Who found it.** A script of the simulator, with `STORY_SEED=5`. It was not run on real processes.

**How it shows.** A standby behind a thin link campaigns while a feed is on its way to it. The same slots then cross that link twice, and the failover takes that much longer: by one window of the feed at most. Nothing is lost.

**Cause.** A keeper that has a term ignores feeds, and asks the other keepers for copies.

**Why it stays.** It could keep the feed's entries as copies. But a feed may have headers only, which would displace whole copies, and those can be a slot's last. That changes how a slot is recovered, and needs the long run of seeds. It was not built.

**Test.** `a_feed_that_is_on_its_way_to_a_candidate_is_not_fetched_again` is expected to fail. Its control lets the standby come back only once nobody feeds it.
