# How often the unsteady tests pass

K174 to K184, SL9, K33 and K34 name tests that had each failed at times. We repeated them on the optimised build of 4e48fbc8, on one 32-core VM. No limit, timing, workload or seed was changed, and every finished run is counted.

    go -C verify run ./isolated -v -count 30 -only NAME

Eight cores had no other work, though the disk and the memory were shared. The other 24 were crowded, at a load average of 100 to 250.

## Results

| id | test | cores | passed | margin |
|---|---|---|--:|---|
| K174 | `SlowLeaderIsReplacedByTheHealthyStandby`, with `-timed` | Own: eight for three faults at a time, where `./check` has 16 for six | 10 of 10 | 60 replacements took 1.1 to 2.3 s of 3 |
| K175 | `RefusalsOfBurstsEndWithTheirCause` | Own | 30 of 30 | |
| K176 | `RefusalsOnASlowLinkEndWithTheirCause` | Own | 30 of 30 | The last refusal came at 5.2 to 8.5 s of 10 |
| K177 | `AnOverloadOfTheSlowestDisksSavesMostOfWhatItCould` | Own | 30 of 30 | It saved 78 to 95%, and needs 70 |
| K177, K157 | `AnOverloadIsRefusedOnArrivalAndTheRestIsSaved` | Own | 30 of 30 | |
| SL9 | `AnOverloadedSlowLinkStillSavesWrites` | Own | 30 of 30 | |
| SL9 | `AnOverloadedSlowLinkStillSavesWritesOnOneCore` | Own | 8 of 8 | |
| K178 | `OnlyAFewRequestsWaitOutALongCut` | Crowded | 30 of 30 | |
| K180 | `SparseValuesAreRepairedManyAtATime` | Crowded | 30 of 30 | |
| K181 | `AfterBothSitesAreLostEveryRequestIsAnsweredBeforeTheRefill`, `ASalvagedLogIsNotBegunTwice`, `TheTrailOutlivesEveryKeeperAndShowsWhatACrashMayHaveDropped` | Crowded | 30 of 30 each | |
| K182 | `RedealLetsAShareNumberMove` | Own, three at a time | 9 of 9 | Still nothing asserts that the pass runs at its last kill |
| K182 | `DeletingAnEmptiedRangeUnseatsNobody` | Own | 1 of 1 | The first timed delete took 1.4 s of 10 |
| K33 | `StatusNamesWhyWritesAreRefused` | Own, three at a time | 9 of 9 | |
| | | Crowded | **5 of 10** | |
| K34 | `ShardWithoutAQuorumHoldsUpNoOther` | Own, three at a time | 9 of 9 | |
| | | Crowded | **5 of 7** | |
| K34 | `EqualMachinesKeepTheirLeader` | Own, three at a time | 9 of 9 | |
| K34 | `two_lying_folders_are_named_and_change_nothing_that_is_salvaged`, as mended below | Crowded | 12 of 12 | |

There was no time for 30 runs of each. **Not run:** Kubernetes' TestCompact (K182), the campaign's rounds and the promise check's `moves` (K183), and `LatencyIsAsUsualSoonAfterHealing` (PC5).

Two of those rounds, `stuck-shard/0` and `nesting/0`, were begun on four cores, and stopped after seven minutes with no verdict.

**The failures** all came at a load average near 200, where a test got about one core. The first test's clusters went on refusing after the cure. Their overloads kept ending and beginning, so we take it that they could not carry its fixed 12 MB/s.
The second got 187 and 192 answers in its 90 s, and none was an error. We stopped that series early, and changed nothing for them.

**K157** did not show, so it still has no cause, and no test that fails steadily.

**K176's margin** is one period of its load. A trace showed that large puts which waited out the cap are served first. The overload then needs 0.63 s of spare credit, and the next large put can come sooner.
A quicker decay would also end real overloads, so it stays.

## K183: `stuck-shard/0` with four shards

It failed again at 3ce4d0e7, on four cores that compilers shared: a shard gave 94 answers in 78 s. The keeper then reset that client's connection, as it does one that stalls for a second while its own links seem slow. That reset was not traced.

To tell the flood's use of the cores from its waiting in the same connection, we ran the same step with two shards, once each way, on four cores:

| flood | seconds for all answers | flooding calls |
|---|--:|--:|
| None | 6.1 | 0 |
| In the same connections | 16.2 | 52,000 |
| In connections of its own | 16.0 | 46,000 |

So a stuck shard holds up nothing in a connection. The flood is refused at once and sent again, at about 75 MB/s, and takes nearly two cores. We take the round's failures to be its own need of cores, and changed nothing. It has not been run with four shards on quiet cores since.

## K179: an `apply` behind relays

Without shards, each node's file named its relays, and the administrator's the real addresses. An `apply` thus moved every node, and left the relays out from then on.
Now all files have the real addresses, and a preloaded library takes a node's calls to its relays (`verify/cluster/detours.go`).

About 25 tests enrol a client and then flood a keeper from the process that also runs the relays. They had been running without relays by that accident, and one of them then stalled its relays. They now ask for `Direct`. None of them cuts a link.

## The last slot

A page of the audit trail can follow a put, as [a keeper's mark](bugs/a-crash-without-a-mark.md) can. Three tests of `recover` need their last put to be the last slot, and now flush the trail just before it.
A search of the other tests that read slots, fragments or what `recover` says found none that needs this.

## K184: the simulator's scripts with other luck

With `STORY_SEED` from 1 to 8, between none and nine of the 268 scripts failed, and 20 in all. No oracle found a wrong answer or a loss.

| scripts | seeds | why |
|---|---|---|
| `no_client_notices_a_leader_transfer` | 1, 3, 5, 7 | It asked once, while the heir stood back after a campaign. MoveLeader asks again. **Mended:** it waits until the heir is fit, and passes with 16 seeds. |
| Two of outcomes that were lost with a link, `status_tells_of_a_burst_that_was_refused`, `a_write_that_was_lost_on_its_way_to_a_living_leader_is_soon_given_up`, `a_keeper_whose_pieces_come_late_leaves_them_to_the_leader` | 1, 3, 5, 7 | They judged a slow clock's timers by the true time. **Mended:** the clocks stay wrong, and they measure by that keeper's. |
| `a_leaver_is_not_dropped_while_its_write_may_yet_be_answered` | 1 | Setting its clocks true in mid-run made one go backwards. **Mended** in the same way. |
| `a_leader_whose_fifth_acceptor_is_full_is_replaced` | 1, 2, 6, 7 | It left 7,000 bytes of a reserve of 8,000, and a file that is being copied counts as free. **Mended:** it leaves under half. |
| `a_pass_that_makes_the_disks_low_costs_no_history_and_no_put` | 1, 4, 5, 7 | A pass pauses for 30 s each time that it makes a disk low again, and so outlasted the script's 100 s. The script's fault, since the pause is meant. **Mended:** it allows 30 s more for each pause that it counts. |
| `garbage_that_makes_the_disks_low_costs_no_history` | 4, 7 | Its deletes made the disks low, so the garbage went too soon. **Mended** by room for them. With 7 it now fails its setup, by its own fault: the acceptors are low for some milliseconds, and cleaning ends that before a keeper's status shows it. |
| `a_keeper_that_is_far_behind_does_not_keep_a_slower_one_from_its_turn` | 2 | That keeper had caught up before it campaigned. **Mended:** its feed is held back. |
| `a_keeper_that_keeps_restarting…` | 3 | It needs the first keeper to lead. **Mended:** that one is given the lead. |
| `a_full_leader_does_not_give_way…` | 3 | The disk filled before the put had its slot, which was then refused. **Mended:** it waits for the entry. |
| Three of full disks that forbid any slot while puts are refused | 1 | The history went just then, and its cleaning took slots. The scripts' fault. **Mended:** they look again only if the oldest revision or the trim point moved. |
| `a_leader_is_sent_each_fragment_once` | 1, 8 | Each fragment was asked for once. A trace shows that the excess is answers to challenges, so the script's fault. **Mended:** it counts until the refill is over. |
| `a_leader_without_values_catches_up_an_acceptor_that_it_needs` | 4, 6 | Not traced. It now passes with 0 to 8. |
| `acceptors_give_their_last_room_to_a_new_leader_and_to_a_restart` | 1 | The product: two slots in flight did not fit, and reads stopped. That is [A17](bugs/reads-on-disks-that-others-filled.md#what-is-still-open). Not mended. |
| `a_leader_is_sent_each_copy_once` | 5 | The product: a feed was on its way when the keeper campaigned, and it fetched the same slots as copies. That costs time only, and is [open as K187](bugs/a-feed-to-a-candidate.md). |
| `a_standby_that_is_away_for_a_moment_does_not_start_over_for_a_pass` | 4 | The product: the pass trimmed a slot that the standby lacked, and it started over 0.5 s after the cut. [**Fixed.**](bugs/a-pass-overtook-a-lost-feed.md) |
| `history_is_dropped_only_once_an_acceptor…` | 7 | The product: puts took the last room of two acceptors just after a third had died. That is [open as K189](bugs/two-full-acceptors-and-a-crash.md). |

So a change that gives the scripts other luck may well fail a few. Each seed always takes the same course, so none is unsteady in `./check`.

The tests of K33 and K34 offer a fixed load that a crowded machine cannot carry, and the first failed so again in a full check. Both now run on cores of their own, and are otherwise unchanged.

`providers_learn_nothing_from_what_standbys_spread` failed once in a full check, since a machine that had just joined had been sent no directory yet. That takes another link than its shares. The audit now waits for it, and still fails if none comes.

K174's test missed its 3 s once in a full check, by 0.17 s. With two copies at once on the 32 cores it failed two runs of four, on 4e48fbc8 and on the later build alike, in any of its faults.
So it suffers from whatever runs beside it, even on other cores. It now has the machine to itself, and is otherwise unchanged. The product's margin is as thin as before.

`AQuotaThatIsNotAppliedStopsNoPut` once killed its keepers before they had stored their first configuration. It now waits for that.
