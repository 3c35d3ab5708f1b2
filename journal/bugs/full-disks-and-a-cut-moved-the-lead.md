# TQ1: on full disks, one cut link moved the lead for ever

**Who found it.** An independent check of [the fix for TO7](a-stall-that-moved-dates.md), which caused it.

**How it showed.** Three acceptors were almost full, and the link between the leader and one standby was cut. The two took the lead from each other every 2 s, and reads failed.

**Cause.** A heartbeat's `unserved_for` had come to mean the time since a run committed. The election still read it as the time since the leader was heard, and so counted the keeper in the middle as cut off.

**Fix.** A keeper that hears that leader is not counted. At first it could say so only by keeping up, so the lead still went round beside one that lagged or lacked values: nine times in 25 s in the simulator.
Now a standby's heartbeat names the ballot of the leader that it hears. That is in `invited`, which 0.2.0 reads only from a leader, so no format changed.

**Tests.** `full_disks_and_one_cut_link_do_not_move_the_lead`, and the same `…_beside_a_keeper_that_lags`.

**Beside 0.2.0.** A keeper in the middle that runs 0.2.0 names no ballot, and is still counted if it lags.
