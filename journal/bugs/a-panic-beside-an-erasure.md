# Writes under a prefix that was being erased made a keeper panic (DK7)

**Found by** an independent check of storage.

**How it showed.** `attempt to add with overflow` in `counts/timeline.rs`, on leaders and standbys.

**Cause.** The applier met a batch's erasure before its versions, and voided the counts up to the batch's last revision. It lets go of the lock every 256 writes. The maintainer then rebuilt a timeline that began at that revision, and the applier added an earlier one.

**Fix.** The applier takes in erasures at the end of their batch.

**Tests.** `the_maintainer_may_get_its_turn_within_a_batch_that_erases` forces that order.

**Cost.** None.
