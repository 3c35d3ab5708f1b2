# An import brought ended leases back for two seconds (UP3)

**Found by** an independent check of the operator's tools.

**How it showed.** When the cluster opened, a lease that the source had revoked was listed. A put under it was acknowledged, and vanished.

**Cause.** A load makes a row with a TTL of 0 for each lease that its history names, and every call took that for a lease.

**Fix.** No call finds such a row, and a Grant of its id first deletes its keys. In other shards a loaded copy begins in doubt.

**Test.** `a_lease_that_only_the_rows_of_a_load_name_does_not_exist`.

**Cost.** None.
