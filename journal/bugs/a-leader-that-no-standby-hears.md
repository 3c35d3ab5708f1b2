# K135: a leader that no standby hears keeps the lead

**This bug is open.**

**Who found it.** The promise check. An independent check of the admitted faults showed it again.

**How it shows.** The leader is cut from both standbys, and all three reach the acceptors. The standbys answer `no leader` until the cut ends, while `status` says that the cluster serves. Nothing is lost.

**Cause.** No part of a score says that a leader is heard.

**A fix that was tried.** It needs no new message. In `Keeper::rank`, a standby that has had no heartbeat from the leader for 4.9 s counts the keepers that it hears, and whose `unserved_for` is as long.
If those are most of the shard's keepers, the best of them takes over, unless it is impaired or the leader would outrank it. Two sides of a cut cannot both be most, so the lead moves once.
On real processes a standby then saved a put after 6.7 s, and all tests of `keeper` and `sim` passed.

**Why it is not in yet.** `unheardFullLeader` in `verify/scenarios` cuts a leader from both standbys, and needs it to lead until its quota is full. By reading, the fix makes that a race.
Those scenarios need a setup that leaves no majority, such as one standby down, and then a run beside the fix.

**Test.** `a_leader_that_is_cut_off_from_both_standbys_is_replaced_once` in the simulator, which is expected to fail.
