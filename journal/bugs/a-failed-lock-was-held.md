# A Lock that had failed took the lock (AP6, US3, AD3)

**Found by** independent checks of the clients, of plain use and of the admitted limits.

**How it showed.** A waiter was told `no leader` in an outage. Its key stayed, and blocked everyone for as long as its lease lived.

**Cause.** A failed read ended the wait, and the key's delete was tried once, in the same outage.

**Fix.** The call runs in a task of its own. It waits through such errors, and repeats an entry that timed out until it knows the outcome. When it fails or is given up, it repeats the delete until that is answered. If the keeper stops first, the client is told that the outcome is unknown.

**Test.** `TestLockWaitersOutlastAnOutageOrLeaveAfterIt`.

**Cost.** Each Lock and Campaign takes room among the request ids.
