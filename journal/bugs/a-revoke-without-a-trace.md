# A Revoke that was given up left its keys out of the trail (BK20, TH5)

**Found by** an independent check of the backups and the audit trail.

**How it showed.** The client closed its connection 10 ms after sending it. The keys were gone, and `audit` had no delete of them. A later check found the same after a timeout and a retry with a request id, whose repeated reply has no keys.

**Cause.** The keys were recorded after the reply, by the call, which was dropped.

**Fix.** Its caller is stored with the lease and its copies. The command that deletes keys [records them in its own slot](a-saved-write-missing-from-the-trail.md), so neither the caller nor any keeper need survive.
Until `upgrade` they come from that command's reply, so the Revoke runs in a task of its own.

**Tests.** `TestALeaseEndsEverywhereAndInTheTrailThoughItsRevokeIsGivenUp`, `the_keys_of_a_revoke_are_recorded_by_the_slot_that_deletes_them`.

**Cost.** Each key is written once more, up to 256 bytes of it.
