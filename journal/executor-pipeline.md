# Only what needs an order runs under the executor

**Problem.** With every folder in memory, one log stopped at 50,000 to 70,000 writes a second. A scratch build counted why the leader did not start
a run: the executor was out 94 to 100% of the time, and the flow controls held nothing. It worked stop-and-wait with the keeper's thread, and a put cost it 14 µs.
That count is now a metric, `leader_wait_seconds_total`, beside `busy_seconds_total`. The aim was 4 µs a put in order, and 100,000 writes a second.

**Result.** A put takes 5.0 to 6.3 µs in order at 40,000 a second, and 6.3 to 6.5 at the limit. So the aim of 4 is missed. The executor is no longer the limit,
at 39% busy, and one log still stops near 60,000: see [what is left](#what-is-left).

## The designs

| design | for | against |
|---|---|---|
| The executor's thread takes commands from a shared queue by itself | No round trip at all | Fairness, expiry and handing back would all work on a queue that two threads change. Looking up and encoding each need another thread, so two more hand-offs for every slot. |
| The keeper hands one thread its next run early | Small | Hides the round trip, and takes no work off that thread. |
| **A run is one job, and the executor is a lock** | One thread looks up, executes and encodes, so there is no new hand-off, and the commands are in its cache when it gets the lock. A light load uses one thread, as before. | The executor's own tables move between cores. |

Only the third was built. The other two were weighed on paper.

- **Runs take the lock in any order.** None of their commands has been answered, so any order is linearizable. The simulator already starts jobs in any order, so it tests this
  without a change. Each run is given a turn under the lock, and the keeper proposes by turn.
- **Rows that were looked up are dropped if the run was overtaken** by one with a newer snapshot. The other way was to keep batches in flight until the oldest run's snapshot shows them.
  That needs the keeper to tell the executor which runs are out, and a mistake there is a wrong answer. This way it is one comparison, and an overtaken run is only slower. (It now [keeps most](other-traffic.md).)
- **The credit is cumulative**, like TCP's window: "stop once all runs together have made so many bytes". A limit for each run would let three small range deletes make three times the window.
- **The [scout](side-by-side.md) is gone.** That entry had turned down a pipeline, as one more step for every write and one more place to hand commands back from. On one thread it is neither.
  The scout could wait for the disk, and a run's look-up must not. So it asks the disk for each block that it misses, and tries those keys once more at the end. That gain is not measured:
  with 500,000 keys and the keepers' files evicted every 50 ms, no write went cold in a8e91248 or in either new build.

## What each step gained

`records/examples/throughput`, 100,000 keys, 8 KiB, Zipf, on a busy machine. Runs of one build differ by up to a fifth. In µs a put:

| | inserts | overwrites, with the sweep and cleaning |
|---|--:|--:|
| a8e91248, all in order (runs of 300, the others 125) | 4.2 | 12.6, too high: the example then spun while cleaning held it |
| The lock, hash tables in place of the B-tree, no decoding, values sealed on arrival | 2.0 of 3.2 | 5.6 of 8.5 |
| Before and after the sweep's versions are read ahead and heads are encoded on the stack, in turns | 2.1 and 2.3; 2.7 and 2.0 | 5.8 and 4.9; 4.1 and 4.3 |

Whole clusters on a 32-core VM, in memory, three runs each in turns: `scripts/cost --rates 1000,40000,100000 --records 100000 --empty --seconds 6 --dir /dev/shm`.
The host took much CPU away in the first two runs of 6a72a59f and the first of e2e20f33, and some in its third.

| | 6a72a59f: the lock, and sealing on arrival | e2e20f33: and the rest |
|---|--:|--:|
| 40,000: the executor is busy | 51, 52, 35% | 25, 20, 25% |
| 40,000: median and p99, ms | 69, 131; 76, 155; 41, 97 | 48, 113; 37, 59; 45, 122 |
| 100,000 offered: saved a second | 35,000; 33,700; 60,600 | 38,200; 60,100; 62,100 |
| There the executor is busy | 60, 57, 66% | 36, 39, 39% |
| 1,000: slots a second | 860, 841, 877 | 323, 332, 336 |
| 1,000: cores | 4.4, 4.2, 3.7 | 2.8, 2.0, 2.2 |
| 1,000: median, ms | 26.2, 26.2, 25.7 | 28.3, 26.9, 27.1 |

The lock was not timed by itself on a whole cluster. Together with sealed values, counts and request ids (b8a8f5b4), on a loaded store, it saved 49,000, 51,000 and 55,000 where
a8e91248 saved 38,000, 45,000 and 47,000, at the same CPU for a write.

"The rest" is three things.

- **Each put worked out the node's whole tuning**, to learn the history's age. That was 13% of the time under the lock. The example could not show it, since it has a fixed retention. Profile the server.
- **The sweep's scan was 24%.** Committed versions never change until they are swept, so any snapshot can read them ahead, in any term (`records/upcoming.rs`).
- **Batches are at least an eighth of a commit apart.** A slot costs the cluster some 3 ms of CPU, and 1,000 writes a second made 860 slots. The rule of 0.5 ms for each command of the last batch never got going,
  since each batch had one. Tying the pause to the quickest commit costs the WAN about 1 ms of 26, and a LAN next to nothing. A lone write still goes at once.

## Sealing on arrival

A command's large values are a key and the sealed bytes, in the field where the value was. The command states from which length that holds, and sealing only lengthens, so no flag is needed and etcd's encoding stays.
A lone put is encrypted straight into its command. A transaction's values take one more copy, since their lengths are nested.
Values are now slices of their commands, and only values count against the window. So a batch whose commands are over twice its size, as after many failed compares, copies its bodies.

## Wrong guesses

- **Taking the executor away would raise the limit.** See below.
- `since_last_run` was first counted from the last run that had come back, which counts time twice when runs overlap. That was harmless for history, and would have aged request ids early. It is now summed under the lock.
- Two stories of a leader that is low on space began to fail, and the executor was not at fault. A pass for space read on into its own output, and did not trim at its end, so the next leader went over it again.
  Either way it trimmed past a keeper that was cut off. The pass now ends, and trims, where the log ended when it began.
- **A second run may take whatever credit the first left.** The overload of keepers' disks at 1 MB/s then saved 65% once, where it must save 70%. Four such clusters at once on four cores, in per cent:
  a8e91248 85 to 97 (8 runs); the lock 79 to 90 (4); with the spacing and other work of that day, but no journal on the disks, 65 to 91 (8). We guessed at small extra slots, and runs now overlap only while a whole batch of credit is left.
  That alone did not help (58 to 86 in 8 runs), and the slots turned out to hold some 14 writes each. Together with a lower limit on what the disks' journal copies it gave 78 to 98 (8), and that limit alone 83 to 91 (6, three at once).
  So the rule's own gain is unproved, and so is the cause of the bad runs that had no journal. It stays because it leaves a narrow window exactly as it was tuned.

## What is left

At the limit no stage that works in order is over 58% busy. The leader waits for cleaning 33 to 44% of the time, and then for the executor while it works off what queued meanwhile.
The keepers' `clients` threads take 115 µs of a write's 310. Those two come next.

Under the lock the profile is flat. Before the sweep's scan moved out, the put itself was a third, moving rows of 270 bytes 15%, the table of writes in flight 13%, and the counters' and clock's rows 9%.
The keeper's thread is 41 to 44% busy at 40,000 and at 60,000 alike, so its cost is for each wake-up, and not for each write.
