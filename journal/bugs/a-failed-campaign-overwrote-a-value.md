# A Campaign that was given up overwrote the leader's value (TD3)

**Found by** an independent check of the fixes to leases and locks.

**How it showed.** A client gave up at a keeper that was cut off, won at another with the same lease, and proclaimed. When the cut healed, its value went back to the first one.

**Cause.** The keeper repeats an entry that timed out, to learn its outcome, and that was a plain put.

**Fix.** As for [two failed Locks](two-failed-locks.md): the first entry changes no key that exists. A call that found the key there, and is cut off during its second entry, can still do this.

**Test.** `TestTwoLocksOfOneLeaseThatAreGivenUpHoldNothing` covers that guard. No test has the cut.
