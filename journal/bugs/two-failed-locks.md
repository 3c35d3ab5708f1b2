# Two Locks of one lease that both failed kept the lock (TD1)

**Found by** an independent check of the fixes to leases and locks.

**How it showed.** A client tried twice in an outage, and gave up both times. Its key then held the lock. The other way round, a call that left late deleted the key under Go's `Mutex` with the same lease, and the lock had two holders.

**Cause.** Calls with one lease share a key, and nothing stored said who counted on it. A call that left had to guess from the key's revisions, which Go's `Mutex` does not even change.

**Fix.** The row that attaches the key to its lease lists the calls that have entered (`records/leases/claims.rs`). A call that leaves takes itself off, and the last deletes the key. Any other put of the key, or a transaction that found it in the way of its put, keeps it for good.

**Tests.** `claims.rs` in `records`, `TestTwoLocksOfOneLeaseThatAreGivenUpHoldNothing` and `TestALockThatLeavesLateTakesNoLockFromGosMutex`.

**Cost.** A few bytes for each lock's key, and a lookup for each leased put of a transaction whose comparisons fail. A leader of 0.2.0 keeps no claims, and goes by the revisions.

**Wrong guess.** The first fix only put off the second call's put until a second commit. That left the same race there.
