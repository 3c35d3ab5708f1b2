# Two Locks of one lease that both failed kept the lock (TD1)

**Found by** an independent check of the fixes to leases and locks.

**How it showed.** A client tried twice in an outage, and gave up both times. Its key then held the lock.

**Cause.** The second entry put the key again, so the first call's guarded delete failed. The second could not tell whether the first held the lock, and left the key.

**Fix.** An entry first puts the key only if it is absent, and puts another call's key only if its own caller still waits. A call that is given up during that second commit can still leave the key, until its client unlocks or its lease ends.

**Test.** `TestTwoLocksOfOneLeaseThatAreGivenUpHoldNothing`.
