# A paused keeper deleted the key of a lock that was held (TH9)

**Found by** an independent check of the fixes to leases and locks.

**How it showed.** A client sent its Lock again at another keeper, and held it. Twelve minutes later the first keeper went on and left the queue, so the next waiter got the lock too.

**Cause.** Only a request id kept one try's leaving apart from another's taking, and ids are forgotten.

**Fix.** Taking the lock adds a [claim](two-failed-locks.md) to the key, which only that try can withdraw.

**Test.** `only_the_try_that_has_taken_the_lead_can_leave_it`.

**Cost.** Ten bytes with the key. A leader of 0.2.0 keeps no claims.
