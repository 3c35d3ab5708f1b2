# Where the time goes after the executor's stalls, gets by the turn and a guided build

6c3e1c04 beside 0d697c23 and a least program that does all the work of a write, but has no failures, limits or rights. They ran in turn on one 32-core VM (AMD EPYC), which all ten nodes and the load share.
Folders are in memory, with the `larkspur` delays, Zipf keys and records of 8 KiB that are being cleaned. Every answer was checked, and none was wrong.
The VM's cores waited for its host for 56 s in the old build's first round, and otherwise for under 11 s in a round. Cells list the three rounds, and times are the median and p99 in ms.

## Writes

Over 200,000 records, for 4 s at each rate. [Every run](../docs/performance/curve.txt) is kept. The old build was loaded by the new generator, and the [guided build](profile-guided-builds.md) by its own.

| | 0d697c23 | 6c3e1c04 | guided | the least program |
|---|---|---|---|---|
| µs a write at 40,000/s | 391; 400; 380 | 331; 331; 308 | 260; 264; 250 | 129; 126; 121 |
| As a part of 0d697c23's | | 0.83 | 0.66 | 0.32 |
| 40,000/s | 36, 53; 36, 50; 35, 51 | 35, 46; 34, 42; 34, 43 | 33, 42; 33, 42; 33, 41 | 27, 30 in each |
| **The most within 50 ms, in all three rounds** | under 40,000 | **50,000** | **60,000** | |
| Thousands saved of 100,000 | | 64; 67; 73 | 81; 80; 81 | |
| µs a write at 2,000/s | 1,944; 1,961; 1,679 | 1,554; 1,352; 1,309 | 1,158; 1,211; 1,166 | |

The plain build's CPU is what it was at [the last step](the-first-step-of-growth.md). Its tail is shorter.

## Reads, and one connection

Over 100,000 records, for 3 s each, with the plain build.

| | 0d697c23 | 6c3e1c04 |
|---|---|---|
| A read, at 1,000 requests a second | 25, 30; 25, 30; 24, 29 | 4.1, 11; 3.9, 7.8; 3.5, 6.6 |
| 60,000 reads a second | 31, 54; 27, 35; 27, 34 | 4.5, 9.7; 4.4, 8.1; 4.2, 7.6 |
| Those, µs a read | 192; 190; 182 | **208; 209; 200** |
| 40,000 writes beside 20,000 reads: the writes | 66, 141; 40, 63; 39, 64 | 38, 66; 36, 60; 35, 47 |
| Thousands done of 40,000 writes and 120,000 reads | 26, 21; 35, 33; 36, 36 | 37, 113; 40, 119; 40, 117 |
| Those reads | most failed | 264, 572; 93, 210; 129, 305, and none failed |
| Thousands saved of 40,000 on one connection | 24; 27; 29 | 29; 28; 32 |

At 60,000 a second, a read costs more than it did. Quick answers keep turns small, and each turn has [a large fixed cost](turns-for-gets.md). Under the full mix a request takes 127 to 131 µs, writes included.

## The CPU of a write

The plain build at 40,000 a second over 100,000 records, in the middle one of three runs. [The phases and the tail](the-tail-of-a-write.md) have their own table.

| µs | 6c3e1c04 | the budget |
|---|--:|--:|
| Keepers' `clients`, `links` and `jobs` | 100, 60, 16 | 100 together |
| `keeper`, `executor` and `applier` | 31, 12, 6 | 20 together |
| `flusher` | 16 | 9 |
| Cleaning and the index, on all nodes | 40 | 22 |
| Acceptors' network and writer | 25, 14 | 29 together |
| All, with the small threads | 323 | 180 |

## What stands in the way

Each of the three planned redesigns was built or priced, and none gave more than a few percent.

| of | stands | the measurement |
|---|---|---|
| `clients` | `h2`, the kernel, rustls and copies | They are [42 of a put's 66 µs](turns-for-gets.md). Tasks and channels are 5. |
| The ordered thread | Its wake-ups | With [a value plane](the-value-plane.md), work for each write is a fifth of it, and all CPU falls by 2% at most. |
| Cleaning | Memory | [Moving runs](cleaning-is-bound-by-memory.md) would save 4 of 46 µs. |
| 100,000 a second | The sum of all CPU | With the generator, the guided build takes about 320 µs, which at that rate is all 32 cores. |
