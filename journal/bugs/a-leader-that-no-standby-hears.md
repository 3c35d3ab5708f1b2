# K135: a leader that no standby heard kept the lead

**Who found it.** The promise check. An independent check of the admitted faults showed it again.

**How it showed.** The leader was cut from both standbys, and all three reached the acceptors. The standbys answered `no leader` until the cut ended, while `status` said that the cluster serves. Nothing was lost.

**Cause.** No part of a score says that a leader is heard.

**Fix** (`Keeper::lack_beside`). A standby that has had no heartbeat from the leader for 4.9 s counts the keepers that it hears, and whose `unserved_for` is as long. If those are most of the shard's keepers, the best of them takes over,
unless it is impaired or the old leader would take the lead back. Two sides of a cut cannot both be most. No message changed. On real processes a standby saved a put 6.7 s after the cut.

**A wrong first draft.** The new leader gets what it missed from the acceptors, and may leave the values for later. The old one is whole, and so took the lead straight back.
Across such a cut, values that a serving leader has yet to fetch now count for neither side (`lack_across_a_cut`).

**Standbys that must replay the log.** At first these still lost the lead to the keeper across the cut, and so were never served. Letting them always keep it would stop that keeper's clients for the whole replay, which takes minutes in a large store.
The keeper across the cut knows whether it has clients. It now takes the lead back only if one has called in the last 4.9 s. A standby that cannot serve yet tries once: its term then ends before it serves, and it does not try again during that cut.

**What no fix can cover.** With clients on both sides of the cut, one side has no leader. It is the side that cannot serve yet. A keeper that runs 0.2.0 takes the lead back whether it has clients or not.

**Tests.** `a_leader_that_is_cut_off_from_both_standbys_is_replaced_once`, `the_lead_stays_with_most_keepers_though_they_lack_values` and `a_leader_that_half_the_keepers_hear_keeps_the_lead` in the simulator.
For the replay, `most_keepers_get_the_lead_from_one_without_clients_though_they_must_replay_the_log` and `a_keeper_with_clients_keeps_the_lead_from_most_keepers_that_must_replay_the_log`. That part was not run on real processes.
The scenarios that cut off a full, hung or crawling leader now keep one standby down. With both up they would pass without their fault, or lose their leader too soon.

**Cost.** Clients that reach only the old leader lose their service, where those of the two others had none. A standby that tries in vain stops them for about 2 s.
