# Why writers waited for a compactor that was not busy

The head start has since become part of [one rule](cleaning-in-the-troughs.md) in `values/compactor.rs`.

## The problem

At its limit in memory the leader waited for cleaning 38 to 53% of the time, while the maintainer, which compacts, was busy only 73 to 76%.

A scratch build printed the ceiling's inputs every 25 ms, at 55,000 writes/s over 200,000 records. In MiB:

| live values | headers | allowed garbage | compaction began at | writers stopped at | recycled files | writes in flight |
|--:|--:|--:|--:|--:|--:|--:|
| 1,690 | 90 | 813 | about 2,730 | 2,921 | 0 to 194 | 0 to 63 |

The last two count against the ceiling, and could fill the 190 between the start and the stop by themselves. One compaction frees up to four files, and only at its end,
by when another 50 to 100 had arrived. So the compactor was idle until it was too late. The gap grows with the store, so this hurts small stores under a high rate most.

## The options

| | verdict |
|---|---|
| Do not count recycled files | They are on the disk, and the bound is a promise. |
| Smaller files | Closing one takes several syncs on the path of a commit. Not built. |
| Always begin a quarter earlier | A quiet store would copy more for nothing. Not built. |
| **Begin earlier by what died in the last 750 ms** | Built: `store/gc/head_start.rs`. At a few MB/s it changes nothing. The same shortfall picks the size of the pieces. |
| A second owner for releases and compaction, as on an acceptor | The rule that the files' mark covers a death before its value goes would then span two threads. Not built. |
| **Lend only the copying to another thread** | Built: `values/copier.rs`. The survivors are settled before it leaves the maintainer, so no rule of order changes. |

## What the head start gained by itself

Nothing that we could measure. On a 32-core VM, in memory, in the one pair of runs of three during which the host took no CPU away:

| offered | before | with the head start |
|--:|--:|--:|
| 40,000 | p99 53 ms | 55 ms |
| 60,000 | 57,791 saved, median 96 ms | 58,745, median 73 ms |
| 80,000 | 53,918 | 53,339 |
| bytes written for each saved | 9.15 to 9.43 | 9.28 to 9.43 |

The other two pairs favoured it by 7 to 100%, but the host took more from the old build's runs, so they show nothing. The runs on that VM's disk swung between 5,700 and 16,300 for both builds.

**The wrong guess** was that 75% busy left room. A job's result goes through the keeper's thread before the next job starts, and a step of 2 MiB takes under a millisecond in memory.
So the lane was most likely full, as the executor's had been. By a profile, about 40% of its work was copying, 20% merging the memtable, 20% releases and the rest following headers.

Hence the second change: the copying has a lane of its own, and a step copies up to 16 MiB while writers are short of room.
It was timed only [together with other changes](what-a-write-costs.md), so its own gain is not known.
