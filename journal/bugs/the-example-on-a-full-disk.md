# The `appointments` example wrote past its quota

**How it showed.** With a `quota_bytes` of 64 KiB, it took 5,000 bookings and refused none. On a real disk it would have used up the room that cleaning needs.

**Who found it.** An independent reading of the fixes for full disks.

**Cause.** Only a state machine knows which commands free room, so it must refuse the others itself. The trait did not say so, and the example did not do it.

**Fix.** The example refuses new bookings while disks are low, and `StateMachine::execute` states the duty.

**Test.** `a_full_store_refuses_bookings_and_still_lists_them`. The fix costs nothing.
