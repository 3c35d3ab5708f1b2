# A Lock with a request id was taken after its deadline, and kept (TH4)

**Found by** an independent check of the fixes to leases and locks.

**How it showed.** Locks whose deadline passed in an outage were held seconds later, for as long as their leases lived.

**Cause.** With an id, taking the lock is a commit of its own, and nothing undid it if the caller had gone meanwhile. Another try may have read that outcome, and told it to the client.

**Fix.** The stored answer names the try that took the lock. If that one is given up, it leaves under one more id. Any other try must first confirm under that same id, so either the lock is left or it is told.

**Test.** `TestALockWithAnIDThatIsGivenUpAsItTakesTheLockHoldsNothing`.

**Cost.** A commit more for a try that repeats a Lock that has succeeded. As with any write, a caller can still give up while the answer is on its way, and then holds the lock.
