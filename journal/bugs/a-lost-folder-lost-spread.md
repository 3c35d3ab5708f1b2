# The runbook for a lost administrator's folder dropped `spread` (UP6)

**Who found it.** An independent check of the operator's tools.

**How it showed.** No new keeper started.

**Cause.** Acceptors are not told that line, and `fetch --stored` replaced the file with theirs.

**Fix.** It tries the file's own line, the one that `init` writes, and none, against the shard key's check. If none fits it says what to write.

**Test.** `an_acceptors_configuration_is_fetched_with_the_spread_that_it_lacks`. **Cost.** None.
