# The value plane

**It is built, and is not in the program:** [the patch](attempts/value-plane.patch) applies to e9c208ef. [Some checks](#what-was-checked) of it did not finish in time.

All figures are from a crowded 32-core Xeon VM with a load of 60 to 190 from other work. Nodes and generator shared eight cores, with folders in memory, the `larkspur` delays and values of 8 KiB.
Runs took 6 s, and one build varied by a fifth. **Nothing was run above 20,000 writes/s.**

**Problem.** The leader's `keeper` thread takes 16 µs a write at 40,000 a second, so it caps one log near 65,000. The aim was 5 µs. **It was missed.**

**How we knew where.** Call graphs of that thread under overload, where it took 12.9 µs: a quarter went to finding, noting, naming and encoding values, a sixth to queues, credit and answers, and over a third to polling its parts.

## The design

- **A parcel** is the values that a keeper submits at one time. It has a random handle, its pieces are numbered by their order, and a slot names runs of them.
- **`value-plane`** holds parcels, and each slot's runs, behind one lock that is held only for work on runs. Link threads note parcels and fill entries in (`keeper::Intake`), and the executor's job finds a batch's runs.
  A `Shipment` is cut on a pool thread and goes straight to the links. The simulator drives all three, and its oracle checks every run against the parcel that was shipped.

| choice | why |
|---|---|
| 128 random bits for each parcel, and no counter for each lane | A counter would show providers how many turns they were not sent. It also needs a count of values on the ordered thread, which would then have to parse commands. |
| A value's number is found after execution, by its authenticator | Nothing rides through the command, the executor or a stored format. A value that is sealed afresh is in no parcel, so no rule is needed for it. |
| A value of protocol 13 is a parcel of one piece | One stash and one joiner serve both. `Name::None` and `Name::Piece` are encoded as the former `Option`. |
| A late parcel is supplied whole, and once for each receiver | `Lacks` is unchanged, and a liar gets no more bytes than before. |
| Under protocol 13 a new keeper spreads nothing, and a new leader invites nobody | The former sender is deleted. A mixed cluster saved 18,000 writes/s in each of three mixes, with no request refused and no wrong answer. |

## What each step gains

µs a write at 16,000 a second. The second pair of columns has `batch_interval = "8ms"`, which fills slots as 43,000 a second does. Cells list each run. `clients` did not change, and shows the machine's speed.

| | the leader's `keeper` | both standbys' | full slots: the leader's | both standbys' | the leader's `clients` in those four |
|---|--:|--:|--:|--:|--:|
| Before | 21.9 | 22.4 | 18.4 | 17.6 | 25.1; 23.0 |
| **The value plane** | **20.6** | **17.3** | **14.5** | **12.2** | 25.0; 27.8 |
| And shallow polls | 15.3; 15.5 | 13.7; 13.5 | 13.3; 12.2 | 12.1; 10.6 | 21.7 to 30.8 |

The plane moved about 5 µs to the three keepers' `jobs`, whose threads wake twice as often. So the sum of all CPU fell by 2% at most. Links cost what they did.

## What was checked

- **Passed, on an earlier base:** all 327 stories of the simulator; the tests of `paxos`, `dealing`, `keeper`, `value-plane` and the fuzz targets; four rounds of `campaign -spread`, with 60 faults; the three mixes with 0d697c23's nodes.
- **The simulator's seeds** found one fault, which is the last of the wrong guesses below. With its fix they passed, but only together with shallow polls.
- **Not done:** the golden files must be updated. The secrecy audit's `spreading.rs` and `tap.rs` were rewritten for parcels, and compile but never ran. `scripts/rolling-upgrade` was cut off without a result.
  No mutant was run, and the new checks of a run's bounds have none. The stories have not run on the patch's base, where it changes their dice. It was last compiled a few commits before that base.

## Shallow polls

[A second patch](attempts/shallow-polls.patch), written on top of an earlier form of the first, gives each input and timer a depth, so that a poll looks only at the parts that it can change. It also lets writes that find credit skip the fair queue, and a vote that commits nothing skip the log.
The simulator's seeds pass with it, but three stories of 327 do not:

- `acceptors_give_their_last_room_to_a_new_leader_and_to_a_restart`: the new leader's recovered slots never commit.
- `a_leader_is_sent_each_fragment_once`: five acceptors are asked, and four are allowed.
- `puts_just_after_a_crash_leave_two_low_acceptors_room_for_deletes` no longer shows its known issue.

The first two fail during a recovery, in which every poll should be a full one. So the patch may only have changed the dice, and shown that those promises hold by luck. That was not established, and should be looked at first.

The patch also lets writes that would gather anyway not wake the thread (`requests.rs`), and cuts a poll's shipments in one job. Those two compile, and were never run.

## What stands in the way

- **The thread's cost is its wakes.** With both steps it wakes 2,500 times a second at 78 µs each, and work for each write is about a fifth of it. No function has 3% but signing watermarks.
  Here its caches are cold at each wake, since ten nodes share eight cores. Clients' turns are up to 1,100 of those wakes, and grow with the load.
- **Links were not changed.** Of the keepers' `links`, the kernel has 41%, copies 16% and AES-GCM 12%. rustls makes three copies of what it reads, and one of what it writes.
- **No lane was added.** By these slopes a keeper's links need two of their four threads at 100,000 writes/s, and an acceptor's one link thread is 35 to 40% busy.

## Wrong guesses

- **We expected a quarter less on the leader at any rate.** At 16,000 it was a sixteenth. A thread with less to do sleeps and wakes more often (3,030 times a second for 2,570), and each wake polls everything.
- **A keeper that started over sent its last commands and dropped their shipment.** The leader then named pieces that had never left, and had to supply them. The oracle's check of runs found it at seed 888.
