# `recover` kept the earlier site key

**How it showed.** Shard 0 still waited for a keeper to get the new key, and shard 1 had changed to it. Given both keys, `recover` made a cluster under the earlier one, though the runbook promises the later.
A key that was being changed because it had leaked would have been in use again.

**Who found it.** A tester of the operator's tools, by reading.

**Cause.** It took the key of the first shard that had one.

**Fix.** If shards differ, it takes the key that the configuration in the log of shard 0 asks for. The file cannot decide, since it may be old. The new stores depend on the key, so
shard 0 is first salvaged into a folder that is then deleted.

**Test.** `site_key::recover_keeps_the_later_key_though_the_first_shard_has_not_begun_to_change` fails without the fix.

**Cost.** In that case alone, shard 0 is salvaged twice.
