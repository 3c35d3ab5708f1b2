# A rehearsal for two terabytes

## The question

Only separate machines can answer these, since 110 shards [did not serve on one](hundreds-of-nodes.md):

1. Does a load that waits for its answers reach 70% of linear from 3 to 24 shards?
2. Does a keeper's disk hold 2.27 million records of 8,000 bytes?
3. Would 110 shards on 644 machines fit 700 core-hours? That is to start, load 250 million records, count them, read a million back, and run ten minutes of the peak with faults.

## The answers

1. **No: 56%,** counted to the end of the last shard. The shards' own rates add up to 75%.
2. **Yes.** 5.0 GB of 25.7 were free after the load, and 1.7 GB at the least seen after ten minutes of overwrites. No put was refused for space.
3. **Probably, at about 610 core-hours,** which leaves nine minutes to spare. That has no time for replacing machines, which was not rehearsed.

No answer was wrong, and no write was found lost. After the ten minutes with faults on 3 shards, 5.1 million records were read back, and after the faults on 24, 6.0 million. Every count was exact.

## The machines

The build was e79236ab, driven by `scripts/fleet`, which holds the history to 256 MiB a shard. There was one run of each size, and together they took 46 core-hours.
Each VM had one core and 4 GiB. Round trips were 2 ms between the sites, and 10, 20 and 35 ms to the providers. The loaders were in site-a, and each drove up to two shards.

The network is a tunnel on that same core. On a busy keeper it took a fifth to a quarter of it, and the VM's own agent a tenth. With the stolen time, **the keeper itself got 0.3 to 0.4 cores.**
Processors differ by up to a factor of two between such VMs.

## Where the time goes

| | 3 shards, 18 machines | 24 shards, 140 machines |
|---|---|---|
| Serving, after the nodes' start | 4 s | 3 s |
| Records loaded | 6.8 million | 12 million |
| Time, and records a second | 930 s; 7,300 | 363 s; 33,000 |
| Half of the shards done; 90%; the last | 923; 930; 930 s | 234; 306; 363 s |
| The long tail | none | 58 s |
| A shard's records a second: least; median; most | 2,540; 2,830; 3,190 † | 1,380; 2,110; 2,860 |
| The limit: the keepers' used CPU, spread evenly and none stolen | 392 s of 604 † | 189 s of 363 |
| The limit of a keeper's disk, by a sequential write | 39 s of 604 † | 11 s of 363 |
| Counting | 0.2 s | 3 s |
| Reading a random sample: half; 90%; the last | 200,000 in 8; 14; 14 s | A million in 7; 11; 13 s |

† In the last 604 s. Before that, the load was stopped and resumed five times, to try smaller windows. That slowed it a little, and so flatters the 56%.

| up to the 90%, in % | computing | kernel and interrupts | waiting for the disk | stolen (most) | idle | MB/s written; read; sent |
|---|--:|--:|--:|--:|--:|---|
| Load of 3 †: keepers | 26 | 38 | 0 | 12 (18) | 23 | 23; 9; 38 |
| acceptors | 9 | 24 | 2 | 3 (15) | 61 | 24; 9; 0 |
| Load of 24: keepers | 22 | 35 | 0 | 12 (24) | 31 | 15; 9; 29 |
| acceptors | 9 | 23 | 2 | 6 (48) | 59 | 16; 7; 0 |
| loaders | 12 | 21 | 0 | 4 (10) | 64 | 0; 0; 31 |
| Peak of 24: keepers | 27 | 43 | 0 | 15 (50) | 15 | 5; 10; 10 |
| acceptors | 9 | 23 | 3 | 5 (49) | 59 | 7; 9; 0 |
| loaders | 27 | 42 | 0 | 17 (24) | 13 | 0; 0; 7 |

Sending is mostly in the kernel's column, and in the tunnel's part of computing. Idle time includes that of shards that had finished.
In the load of 24, leaders waited for clients 56% of the time, for the window 21%, for the executor 14% and for a batch 8%. A slot took 138 ms to commit, and 116 with 3 shards.
The disks' steady reading matches the scrub's least pace, 8 MiB a second. What that costs in CPU was not measured.

**Why the last were last.** All shards had the same work within 1%, and there was no fault. The keepers' CPU is the limit, and a shard needs all three of its keepers.

| shard | seconds | its keepers: stolen, % | idle, % | waited for the window, % | seconds with retries |
|---|--:|---|---|--:|--:|
| 0 | 363 | 17; 12; 15 | 13; 26; 14 | 33 | 326 |
| 15 | 325 | 15; 15; 4 | 16; 16; 43 | 32 | 285 |
| 7 | 306 | 24; 17; 19 | 6; 15; 14 | 28 | 250 |
| 8, the median | 234 | 18; 11; 16 | 10; 24; 13 | 23 | 190 |

Stolen time does not tell these apart. Their keepers were as busy as the median's and did less, which suggests slower processors, but their speed was not measured.
**Shard 0 was the slowest in both clusters,** in the load, the sample and the peak. Whether that is its machines or its extra duties is not known. If the second, it may be worse among 110.

## The peak

Larkspur's 40,000 writes a second are 364 for each of 110 shards. Each write came with three reads, by a Zipf law within the shard. Times are in ms, for the median shard and, in brackets, the worst.

| | saved a second | failed | writes: p50; p99 | reads: p50; p99 | keepers' ping; acceptors': p50, p99 | stolen from keepers, % |
|---|--:|--:|---|---|---|---|
| 3 full shards, 45 s | 1,094 | 0 | 125; 514 (930) | 65; 489 (931) | 5, 44; 18, 69 | 16 (21) |
| 24 shards, 120 s | 8,729 | 0 | 131; 441 (1,897) | 71; 393 (1,628) | 2, 44; 23, 69 | 15 (50) |
| 3 full shards, offered 2,700 for 600 s, with faults | 2,094 | 20% | 1,571; failures | 1,174; failures | 4, 44; 23, 69 | 16 (20) |

**The aim of a p99 within twice the ping's is missed:** it is over six times the acceptors'. Keepers were only 7 to 15% idle, and the loaders of 24 started 1% of their requests 37 ms late.

Faults were partitions, in runs of 100 s at 364 writes a shard. Failures count reads and writes.

| | 3 shards | 24 shards |
|---|---|---|
| Provider-a is cut off for 20 s, and returns | None failed | 685 failed, most just after its return |
| Site-a, with two keepers of each three, is cut off for 25 s | 8,990 failed, over 5 s | 74,200 failed, over 5 s |
| **Around its return** | 1,670 failed, over 8 s | **92,800 failed,** most within 10 s and the last after 24 s |
| A shard's longest gap between saved writes | 1.5 s | 5.5 s |

The loaders give up on a silent keeper after 3 s, which is most of the 5. Why a site's return costs more than its loss was not found. In that run 72,000 calls got `no leader`.

A prefix with 100 records was erased during the overload, on full shards. No client could read them within 6 s, and all disks had confirmed after 209 s.

## What went wrong

- **The first peak was 2.5 times too high:** 900 writes a shard, which is 100,000 for the cluster. These keepers save about 700 with their reads. Past that, calls queued for up to 10 s, and timeouts outnumbered refusals 15 to 1.
- **The load is an overload.** Most of its seconds had refusals or timeouts. The guess that a smaller window would be faster was wrong, in 39 s of each:

  | in flight for a shard | 2 MiB | 4 MiB | 8 MiB | 32 MiB, the default |
  |---|--:|--:|--:|--:|
  | Records a second, of 3 shards | 6,400 | 8,400 | 8,300 | 10,000; and 7,700 in the first 125 s |
  | Seconds with retries | none | none | 15% | 50%; 62% |

- Leaders gave way over 50 times in the six minutes' load of 24 shards. What that cost is not known.
- The sampler took loopback for the busiest interface, so acceptors seemed to send all that they received. It now leaves loopback out, and the tables have only later samples.

## The prediction for 2 TB

Use 110 shards: 330 keepers, 259 acceptors and 55 loaders, each of one core. Load with the default window, and run the peak at 40,000 writes a second.

| | minutes | from |
|---|--:|---|
| Starting the machines and the nodes | 11 | 3.5 for 140 machines, and about one more for each 100, with a margin |
| Loading | 27.5 | 2.27 million records at the slowest rate seen, 1,380 a second. The median shard takes 18 |
| Counting, and reading a million | 2 | Seconds each, but a command takes longer to reach so many |
| The peak, with faults and an erasure, and reading back | 14 | Reading back took 3 minutes on full shards |
| Collecting | 2 | |
| All | 56.5 | **610 core-hours.** 700 last 65 minutes |

So the slowest of 110 shards must load 1,050 records a second. Five minutes into the load, each should have 315,000.
The slowest of 3 made 2,540 and the slowest of 24 made 1,380, so that is not assured. At 900 a second the run would take 760 core-hours.
Finished shards cost as much as busy ones, so a third of the load's cost is waiting for the last.

Untried are more than 140 machines, and replacing a keeper or an acceptor. At the load's pace, the 20 GB of either would take about a quarter of an hour, or 160 core-hours, less what overlaps with the peak.
Expect the peak to be saved in full while there is no fault, with a p99 of about half a second in the median shard.
