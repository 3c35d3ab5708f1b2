# A waiter that lost its rights kept its place, and got the lock (TJ9)

**Found by** an independent check of the fixes to rights.

**How it showed.** `apply` took a waiter's right away. Its Lock failed, but its key came to hold the lock, and it was denied both Unlock and Revoke.

**Cause.** The key left the queue with its caller's rights.

**Fix.** The steps that only take back a call's own entry need none.

**Test.** `TestAWaiterThatLosesItsRightsLeavesTheQueue`.

**Cost.** None.
