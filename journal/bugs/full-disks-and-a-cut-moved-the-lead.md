# TQ1: on full disks, one cut link moved the lead for ever

**Who found it.** An independent check of [the fix for TO7](a-stall-that-moved-dates.md), which caused it.

**How it showed.** Three acceptors were almost full, and the link between the leader and one standby was cut. The two took the lead from each other every 2 s, and reads failed.

**Cause.** A heartbeat's `unserved_for` had come to mean the time since a run committed. The election still read it as the time since the leader was heard, and so counted the keeper in the middle as cut off.

**Fix.** A keeper that says it is keeping up with a leader is not counted.

**Test.** `full_disks_and_one_cut_link_do_not_move_the_lead`.

**What is left, by reading.** A keeper in the middle that lags or lacks values does not say so, and is still counted during such a stall.
