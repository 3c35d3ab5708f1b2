# The fifth holder and stalling leaders: built, and not yet merged

[One patch](attempts/fifth-holder-and-stalls.patch) has both changes, with their tests, mutants, documents and full journal entries. When it is merged, delete it and this page.

| change | before | after |
|---|---|---|
| The second round begins at the fourth answer | With `keeper-b1` dead, the median rises by 18.7 ms | By 10.2 ms |
| Keepers measure the delay that their own stalls add | A leader that runs for 10 ms in 40, 20 in 140 or 400 in 1,000 keeps the lead | It gives way after 2.0, 1.1 and 2.7 s |

Those are single runs at 1,500 writes a second, on four cores of a crowded machine.

## Why it is not merged

The second script below fails with it, and the first did on an earlier base. The other 325 pass. Both also fail without it, under other values of `STORY_SEED`, so any change to a keeper's timing can turn them red.

| script | failures in 40 seeds, without the patch | with it |
|---|--:|--:|
| `acceptors_give_their_last_room_to_a_new_leader_and_to_a_restart` | 5 | 5 |
| `a_leader_is_sent_each_fragment_once` | 3 | 4 |

The first is a real stall: after the failover, the recovered slots never commit. The likely cause, which was not traced, is that two puts and the term's first slot exceed the 1,500 bytes that `LAST_ROOM_DIVISOR` leaves for reads.
In the second, the bytes cross 1.50 to 1.64 times, where the bound is 1.5. Neither script's seed, workload or limit was changed.
