# `site-key cancel`, run again, undid itself (TC8)

**Found by** an independent check of the operator's tools.

**How it showed.** It was interrupted while one shard was still going back. The second run committed the key that had been given up.

**Cause.** The command chose any key in use that was not the committed one. A shard on its way back looks just like one that a change has yet to reach.

**Fix.** A cancellation says so in a comment on the committed line, and another `cancel` then only waits. A new key of the file would have needed a protocol.

**Tests.** `a_site_key_is_added_changed_and_removed_while_the_cluster_runs` cancels twice, though with no shard held back.

**Cost.** None.
