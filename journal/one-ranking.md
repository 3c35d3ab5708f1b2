# One probe and one ranking

[docs/leadership.md](../docs/leadership.md) says how it works. This says why.

## The problem

About forty rules chose the leader, in 1,982 lines without their tests. They fell into four groups that knew nothing of each other.

| group | rules |
|---|---|
| Disks | Hung at 1.4 s and again at 3.5 s, slow jobs, two ratios, a reputation, the mean of the best other disk, a ceiling, exceptions for full disks |
| Links | A test, a retest, a test unasked, an estimate of throughput, loss, witnesses, a distrusted verdict, pauses that depended on loss and large entries |
| Fitness | An heir for votes, an heir for data, a memory of failing acceptors, being cramped, being outdone, being hung alone |
| Cuts | Three lengths of gap in which a leader played dead, three deferences to match, a pause after a vain try, two backoffs |

Three things showed that more rules would not do.

- **Equal machines changed their leader.** With all three disks capped at 5 MiB/s, `TestEqualMachinesKeepTheirLeader` failed 13 runs of 84 on a crowded machine.
  The rules compared a leader's jobs with a standby's, and a saturated leader feeds its standbys nothing, so they looked well.
  [The ratios had already been widened once](slow-leaders.md), as "a wider margin, and no proof".
- **Three open bugs (A7) were one.** Across a cut a keeper knew nothing of the others, so the leader signalled by the length of its silences. That carries a class, and no time.
- **A killed leader cost 0.8 s,** although every acceptor knew of it at once.

## What the tests demanded

We listed these first, from the simulator's `slow_machines`, `fitness_scripts`, `full_disks`, `leader_transfers` and `scripts`, and from the scenarios.

| the lead must move | the lead must stay |
|---|---|
| In 3 s for a disk that hangs in any lane, crawls or is low; for a link that is capped, delayed or lossy. The first standby has the same fault. | With any of those on all keepers, or on the acceptors. Also for a first write, one write of 24 MB, and silences of 2 s on congested links. |
| Even if the call, the result or the order is lost | If a fault follows the lead, after one move |
| For missing values, no room to fetch them, or a fifth acceptor that is hung or full; also across a cut | If no keeper has the values, the room or the votes; also across a cut |
| Beside two liars | Beside two liars and one distant acceptor |
| Not to a keeper that is slow, restarting or still counting | While a needed acceptor takes 10 s to promise |

## Options

| question | option | verdict |
|---|---|---|
| How to compare a loaded leader with an idle standby | A wider ratio | No ratio is safe: a queue can be any length. |
| | The least time in a window | It hides a cap, and a standing queue defeats it. |
| | The same padding for all | The leader still carries more. Near two fifths of its capacity it fails, and an equal standby passes. |
| | **The standby carries more than the leader in all** | Chosen, for the disk as well as the link. Equal machines then need no margin. |
| Who pads first | Both at once | It takes from a leader that is already at its limit. Now the leader pads only once a standby passes, so on equal machines that are saturated it hardly does. |
| Acceptors' disks | A real sync for each probe | Sixty more syncs a second on each, for a time that is the same for every keeper. The acceptor says how long its present sync has taken instead. |
| The keeper's own disk | Time its real jobs | A keeper beyond a cut has none. It syncs a nameless file five times a second. |
| Replayed scores | Rising numbers alone | A liar can replay a whole earlier incarnation. Three witnesses need no state and no clock. |
| Who decides | The leader, or the rival | Both, by one function. The rival only waits 400 ms longer. |

## What we got wrong

The first version passed 208 of the simulator's 213 tests.

- **We took "hung" and "cut off" for facts.** An overloaded disk leaves a job still for 3.5 s, and one large write silences all acceptors for ten. Both moved the lead
  between equal machines. They now need a trial too.
- **Padding was sized for each acceptor.** The first in line saw the whole link, so seven windows queued over 2 s on a standby. The quorum now has one window.
- **The load was averaged over the present delay.** A small message behind a large one made the large one drop out, and the trial's rate fell to nothing. All since the link last had no queue counts now.
- **A leader let go after 3.5 s of silence,** as before. Seed 10 of the new test of equal machines queued 11 s of small messages. While its connections stand it now holds on for 21 s, and a rival with a better link does not wait for that.
- **A small lag was taken for a pass.** In seed 217 the leader's load jumped from nothing in mid-trial, and an equal link took 350 ms to show its lag. A standby must now also have carried the bytes.
- **The leader's load first counted its replies to other keepers.** The score shows that load to providers, so under a light load it gave away the length of a `prev_kv`. Only the log counts now.
- **A leader handed over to an heir that it could not hear.** The order was lost, and an ordinary timeout followed: 2.3 s in the simulator, against 1.7.
- **A wait of 0.6 s was too long** once flow control kept queues short, since a cap then shows only after the leader has padded. Two of six faults took 3.2 and 3.5 s on a crowded machine. With 0.4 s, all six took 1.4 to 2.0 s on a less crowded one.
- **A trial followed every tick's news.** A capped disk then took 6.3 s to replace in a full run, and 3.0 to 5.7 s with five clusters on five cores. A trace showed the shortage of credit coming and going.
  Each break withdrew the standby's pass, which stopped the leader's padding, and the trial ran out while that grew again. Both now last 400 ms beyond their last sign.
  The disk's rate fell from 4.5 times the log to 2.5, and pauses triple where they grew fourfold. We could time this only at a load of 350 to 490 on 32 cores, where round trips on loopback took over 100 ms:
  2.7 and 2.8 s with two clusters, and 4.9 to 9.8 s with five. So the gain is not shown, and the run of 6.3 s left no trace of its own.
- **The leader's disk padding began at 16 KiB,** as a standby's does. A trace of a run that took 8 s showed the leader's sync time swinging between 100 and 400 ms, so the wait ran down as fast as up.
  Its syncs queue behind real work, and a window that grows by 400 ms over that time stays small. It now starts at 1 MiB, which is safe because a rival has already carried far more.
  We did not count the leader's unsent padding as time, or hold its peaks: either could depose a sound disk for one bad moment.
  Two smaller changes came with it, and were not timed apart. A trial stays open, or starts again early, once the leader has taken 100 ms. And an heir's backlog starts no trial, which had padded links at 200 MB/s just as the first writes waited.

  | `TestSlowLeaderIsReplacedByTheHealthyStandby`, on 16 cores of a shared 32-core VM | seconds |
  |---|---|
  | Before: the capped disk, six clusters at once | 1.0, 2.2, 2.3, 2.5, 3.4 and 8.0 |
  | After: the same, five or six at once, 22 runs | 1.1 to 2.5, median 1.7 |
  | After: all six faults, four runs | 1.0 to 2.1 |
  | After: one run beside up to ten other loaded clusters on the same cores | Failed: 3.8 for blocked reads, 4.0 for the capped link and 7.0 for the delayed link. The capped disk took 2.6. |

  `TestEqualMachinesKeepTheirLeader` then passed four whole runs of four, and nine more of the keepers' disks.

## Results

| | before | after |
|---|---|---|
| Lines, without tests (`health/`, `fitness`, `backoff`, `leadership`; now `ranking/`, `scoring`, `leadership`, `bottleneck`, `score`) | 1,982 | 1,492 |
| No write is saved after a kill (`larkspur` delays, 500 requests a second, a shared machine) | 845 ms | 122, 130 and 133 ms; 379 and 461 beside three other clusters on its cores, as for the 845 |
| The same after a freeze | not measured | 806 ms; 832 beside them |
| A crawling leader across a cut (simulator) | never | 1.7 s |
| A full leader across a cut (simulator) | about 5 s, or two minutes | 2.0 s |
| `TestEqualMachinesKeepTheirLeader/keepers'_disks`, six or seven clusters at once on a crowded machine | 13 of 84 failed | 0 of 34, nine of them on the last version |

That is a quarter less code, where we had hoped for half. The gaps and most of the special cases went, but a relay, a probe of the disk and the hang-up came.
A full leader is replaced by a keeper behind the trim point only because such a keeper now serves before it has every value.

## What is left

- A sync five times a second for each shard, and a signature twenty times, even when idle.
- A leader that commits under 32 MiB/s and is short of credit for another reason, such as its processor, makes standbys pad for 1.4 s at growing intervals. That traffic goes to providers.
- On a starved processor those trials add to the load.
- The thousand seeds of equal machines have not been run to their end. Some hundreds were, before the last two fixes, and one failed: 217.
- A failover at the peak has not been timed.
- A standby with under 1 MiB beyond its reserve's margin does not pad its disk, and so passes too easily.
- Equal disks that take over 32 MiB/s could still change the lead once, if reads alone make the leader's take 250 ms for a sync.

## A move that is not explained

In one full check, `TestSparseValuesAreRepairedManyAtATime` failed because its leader gave way for a "slow link" with no fault injected. The repairs were right, but in another keeper's log.
All nodes shared one machine, where a put took about 130 ms, and a build and a search of seeds had just been added to the check's own load. The logs had no scores, so the cause is open.
A guess is that the acceptors' shared disk was slow for the leader's probes and recovered for a standby's. The test is unchanged. [A likelier cause](steady-on-a-crowded-machine.md) was found later.
