# A Lock was said to be applied, and was not held (TD2)

**Found by** an independent check of the fixes to leases and locks.

**How it showed.** A try left the queue, the history was compacted, and the next try got ALREADY_EXISTS.

**Cause.** Each try repeats the first entry, whose stored answer names a record in the history.

**Fix.** Such a try asks whether that round took the lock or left, and in the second case enters again.

**Test.** `TestLocksHonourRequestIDs`.
