# Whole files, and what makes the tail on a shared disk

**The changes to spare files [were taken back](final-checks.md#what-the-full-check-found).** d5ae0616 has them. Filling a file from its neighbour stays.

## The problem

With the seven acceptors on one disk, the peak's p99 was 83 to 540 ms. With all ten nodes there, 15,000 writes/s had 78 to 140.

## What the disk costs

These VMs have one virtual disk with one queue, under ext4 with `discard` and no journal. Writes of 1 MiB, one at a time, on a busy VM:

| ms | mean | p99 | worst |
|---|--:|--:|--:|
| Into new blocks | 1.13 | 18 | 84 |
| Over old blocks, in three passes | 0.22 to 0.26 | 0.6 to 1.5 | 13 |

On one quiet VM new blocks had no such tail, and took 1.4 times as long. There we traced the device beside the cluster, with `perf record -e block:block_rq_issue -e block:block_rq_complete`.
A request is charged the time since its issue or the last completion. The device seems to report several completions together, so single times are too long, but the sums hold.
The peak, over 700,000 records, for five seconds:

| | requests a second, and part of the time | charged over 2 ms | with whole files | charged over 2 ms |
|---|--:|--:|--:|--:|
| Writes | 6,560, 58% | 119 | 6,980, 61% | 10 |
| Flushes | 1,820, 12% | 18 | 2,040, 13% | 2 |
| Reads | 810, 10% | 19 | 780, 11% | 6 |
| Discards | 91, 7% | 87 | 4, 0% | 0 |

So a discard takes about 0.9 ms for each MB, and everything else waits behind it. Each block that is freed under a steady load must also be allocated again.
A trace of `ext4_free_blocks` by thread named the causes, in bytes for each stored, on a cluster with files a quarter as large:

| cause | before | after | remedy |
|---|--:|--:|---|
| A compaction cuts its recycled file | 0.07 | 0.00 | A donor |
| Spare files are freed, and new ones made | 0.025 | 0.005 to 0.035 | Kept longer, and freed gently |
| A keeper's index frees its tables | 0.03 | 0.04 | None |
| A segment of headers is cut | 0.004 to 0.009 | the same | None |

## A donor

A compaction's survivors seldom fill a file. A throwaway model gave the bytes copied, and cut or newly made, for each written under Zipf:

| option | 25 files live, 12 of garbage | 86 and 57 |
|---|--:|--:|
| Cut the file, as it was | 0.68, 0.25 | 0.49, 0.14 |
| Pad it, and count that as garbage | 0.69, 0.29 | 0.54, 0.20 |
| Choose as before, then fill it from the next neighbour | 0.70, 0.14 | 0.51, 0.09 |
| Also credit the garbage in that neighbour's part | 0.70, 0.11 | 0.49, 0.09 |
| **Also charge a quarter of a file for a cut, and count age to the power 0.75** | **0.72, 0.05** | **0.49, 0.01** |
| Charge half a file | 0.77, 0.04 | 0.50, 0.00 |

Padding fails because the choice then flees to small files. The chosen rule copies up to 10% more in these two stores under other skews, and 17% more in one of 12 files.
Keeping a compaction's file open for the next one would avoid the early copy. It was judged on paper: it needs an open file for each age, and their unused ends take the same room.

No format changed. A restart finds two copies of what the donor gave, as after a crash, and a release drops the older. Two rules are new, each with a mutant:
a reader looks again if values left a donor meanwhile, and a compaction is thrown away if its donor was truncated.

## Spare files

- **A surplus waits its five seconds.** More than six were freed at once, and a release at 700,000 records frees about five files.
- **Freeing goes by the backlog,** from 128 KiB a step. A step was 4 MiB, which held the device for 4 ms, and all nodes trim at the same moment.
- **A keeper no longer counts coming bytes on top of the spares that they will fill.** Under overload, discards were 0.33 for each byte with and without a donor.
  An open file now counts whole, which keeps the bound. The tests of the bound saw at most 243 MB of 250, where they saw 238.

## Cleaning's CPU

It was about an eighth of all, with no function above 1%. A compaction now reads only survivors from the page cache. A release no longer copies and sorts every cell, which it meets 16 times in a turn.
Neither was timed by itself.

## Measured

Quiet 32-core VMs, Zipf, the `larkspur` delays, every answer checked. Times are the median and p99 in ms. The runs were those of `scripts/disk`, with quicker loading and the trace.

**The donor, the waiting surplus and the CPU changes,** against b131bb55. One cluster for each row.

| | before | after |
|---|--:|--:|
| The peak over 700,000 records, acceptors on the disk, in three parts | 42, 68; 44, 73; 45, 71 | 45, 76; 41, 59; 43, 65 |
| Its discards for each byte | 0.07 to 0.10 | 0.01 to 0.02 |
| The peak over 200,000 | 50, 93 | 42, 64 |
| That with all folders in memory, and its cores | 39, 63; 19.8 | 35, 50; 18.5 |
| All on the disk at 15,000, 20,000 and 25,000 | 35, 49; 42, 74; 52, 100 | 35, 65; 47, 96; 46, 88 |

The host took CPU from the old build in the third and fourth rows, so they overstate the gain. With all ten on the disk there was none, which led to the other two changes to spares.

Offered 50,000 inserts a second there, it saved 40,700 and wrote 1,904 MB/s, which is 99% of the disk alone. The old build wrote 90%. The earlier 62% was only what had been offered.

**As landed (c8295dbc), against a8e91248,** on another VM, whose disk was far worse. All ten nodes were on it, with 200,000 records. Three runs in turn, of 2 to 4 s for each row.

| offered | a8e91248 | c8295dbc |
|---|--:|--:|
| 5,000: p99 | 42; 66; 53 | **94; 171; 192** |
| 10,000: p99 | 279; 153; 159 | **301; 353; 242** |
| 15,000: thousands saved | 10.4; 9.5; 9.5 | 12.5; 10.9; 10.3 |
| 20,000 | 15.1; 8.4; 8.5 | 10.3; 10.5; 10.0 |
| 30,000 | 14.6; 12.5; 15.2 | **9.9; 9.9; 10.5** |
| 45,000 | 8.9; 14.6; 11.9 | 15.2; 24.2; 12.0 |
| 50,000 inserts | 8.9; 9.1; 11.5 | 38.3; 15.0; 36.3 |
| Their bytes, against the disk alone | 29%; 26%; 30% | 106%; 53%; 117% |
| The peak over 700,000, keepers in memory, once: thousands saved | 16.6 | 23.7 |

**On that disk the new build was worse in the three bold rows, in every run.** We did not find out why. At 5,000 it made 81 to 164 discards a second, where a8e91248 made 9 to 14 larger ones.
If such a host charges for each discard, freeing gently is a loss there. That step also followed a pause after 30,000 were offered, in which only the new build cleans ahead.
The last two changes to spares have not been timed on a sound disk, so no gain is claimed for them.

## The disk alone

`scripts/disk floor:12 alone:2` uses no cluster. `floor` writes as seven acceptors do at the peak, 1,200 MB/s, and times each batch from when it was due.

| | median, p99 and worst ms: new blocks | over old ones | MB/s at full speed, for under a second: new | over |
|---|--:|--:|--:|--:|
| The first VM, 6 s each | 0.8, 1.5, 4 | 0.5, 1.0, 3 | 1,927 | 2,777 |
| The second, 4 s each | 1.2, **877**, 954 | 2.1, **21**, 35 | 1,418 to 1,770 | 2,236 to 2,783 |

## The aims

- **The peak within 50 ms is missed:** 59 to 76 on the first VM. Its disk alone is not the limit. The same build had 50 in memory, which leaves nothing for a disk, and beside 20 busy cores the device was 85% busy.
  On the second VM the disk alone rules the aim out. Ten minutes were not run.
- **Twice the rate on one disk is missed.** Neither build held any rate in every run. A write takes the disk 77 KB, so the first VM's could carry 36,000 a second at most.
- **Inserts reached 80% of the disk alone in three runs of four.**

## What is left

- A keeper frees each table of its index at once. By the price above, 12 MB hold the device for 11 ms.
- A large commit is up to six requests: the values and the journal's record, each with its inode and a flush. The inodes are a cost of ext4 without a journal. Fewer would need a new format.
- A compaction that frees little hands writers all their room, and they then wait for the whole of the next. `pacing.rs` showed that once, with other costs in the choice.

## Wrong guesses

- We expected the journal to be deleted and made anew at each trim. That happens once for each turn of the log.
- We took one probe to describe these disks. New blocks had a long tail on two VMs of three, and a probe at full speed for under a second does not show it.
