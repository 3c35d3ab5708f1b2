# A Revoke that was given up left its keys out of the trail (BK20)

**Found by** an independent check of the backups and the audit trail.

**How it showed.** The client closed its connection 10 ms after sending it. The keys were gone, and `audit` had no delete of them.

**Cause.** The keys were recorded after the reply, by the call, which was dropped.

**Fix.** The Revoke runs in a task of its own. Its caller is stored with the lease and its copies, so whichever keeper deletes keys records them under that name.

**Test.** `TestALeaseEndsEverywhereAndInTheTrailThoughItsRevokeIsGivenUp`.

**Cost.** None. The keys still come from a reply, so if that is lost with its keeper, the trail has the call without them.
