# A lock that a million sessions had used could not be taken (DK3)

**Found by** an independent check of the storage.

**How it showed.** `etcdctl lock` got `too many keys for one request`, though nobody held the lock.

**Cause.** A range passed over buckets without records only if the counts were at its very revision. A lock's transaction puts first, so it visited every deleted key.

**Fix.** It passes over them in any case, and visits the keys that were written since the counts' revision.

**Test.** `a_transaction_that_puts_first_passes_over_deleted_keys`.

**Cost.** A write's range that passes over a bucket reads the uncommitted versions once.
