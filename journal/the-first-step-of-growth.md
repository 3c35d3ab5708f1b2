# Where the time goes after the links, cleaning and keepers' reads

5597492c beside 0d697c23 and a least program that does all the work of a write but has no failures, limits or rights. They ran in turn on one 32-core VM (AMD EPYC).
All ten nodes and the load share it, with folders in memory, the `larkspur` delays, Zipf keys and records of 8 KiB that are being cleaned. Every answer was checked, and none was wrong.

**The host was busy.** In each round of about 140 s, the VM's cores waited for it 338, 343 and 112 s under the old build, and 345, 154 and 180 under the new.
So trust the CPU and the light loads, and not the latency near the limit. Cells list the three rounds, and times are the median and p99 in ms.

| | 0d697c23 | 5597492c | the least program |
|---|---|---|---|
| 40,000 writes/s over 100,000 records: µs a write | 397; 403; 410 | **371; 361; 357** | 132; 131; 138 |
| Its times | 68, 161; 54, 95; 39, 62 | 42, 62; 39, 68; 37, 56 | 27, 31 in each |
| 2,000 writes/s: µs a write | 1,612; 1,517; 1,591 | 1,387; 1,380; 1,483 | |
| 50,000 over 200,000 records | 82, 199; 171, 664; 46, 111 | 66, 137; 44, 63; 52, 85 | |
| Thousands saved of 70,000 | 41; 26; 57 | 50; 63; 58 | |
| Thousands saved of 100,000 | 27; 37; 51 | 35; 47; 42 | |
| A read, at 1,000 requests a second | 24.7, 29; 24.6, 30; 24.6, 29 | **4.0, 6.5; 3.9, 6.6; 3.8, 6.2** | |
| 60,000 reads a second | 36, 71; 37, 70; 28, 39 | 9.2, 25; 4.6, 9.9; 5.2, 13 | |
| Those, µs a read | 196; 185; 207 | 190; 221; 213 | |
| Thousands done of 40,000 writes and 120,000 reads | 23, 32; 20, 25; 29, 33 | 20, 65; 32, 76; 29, 85 | |
| 6,000 writes/s | 30, 39; 29, 38; 30, 36 | 30, 36; 29, 36; 30, 36 | |
| The same with `keeper-b1` dead | 50, 59; 50, 58; 50, 58 | **40, 50; 39, 47; 40, 47** | |

A write takes 0.90 of the CPU that it did, where the aim was 0.65. No run of either build had p99 within 50 ms at 40,000.
On a quiet host, a build with only the links and cleaning took 366, 326 and 346 µs against 394, 386 and 397, and both had p99 from 47 to 54 ms.

Reads are six times as quick, but **no cheaper.** Fewer of them now share each confirmation, which probably spends what the calls had saved.

## On a quiet host

810bffde beside 0d697c23, in turn, over 200,000 records. Each step of `blindlog bench` ran for 4 s, on one cluster for each round. The cores waited for the host for under 8 s in a round.

| writes/s | 0d697c23 | 810bffde |
|---|---|---|
| 40,000: µs a write | 390; 403; 366 | **334; 326; 311** |
| 40,000 | 35, 54; 35, 53; 35, 55 | 35, 54; 34, 47; 34, 55 |
| 50,000 | 39, 64; 40, 65; 38, 57 | 36, 55; 35, 54; 35, 51 |
| 60,000 | 56, 91; 53, 86; 49, 81 | 40, 66; 40, 66; 39, 66 |
| 70,000 | 238, 651; 107, 495; 96, 500 | 57, 95; 59, 93; 54, 103 |
| Thousands saved of 100,000 | 49; 58; 63 | 64; 65; 69 |
| 40,000, beside 20,000 reads | 40, 66; 39, 61; 38, 57 | 36, 50; 34, 48; 34, 46 |
| Those reads | 30, 48; 30, 46; 29, 40 | 6.6, 16; 5.8, 13; 5.7, 13 |

Here a write takes 0.84 of the CPU that it did. Neither build held 50 ms at 50,000 on this VM, and only one run of six did at 40,000 without reads.

## The CPU of a write

At 40,000 a second, from the middle run of each build on the busy host.

| µs | 0d697c23 | 5597492c | the budget |
|---|--:|--:|--:|
| Keepers' `clients`, `links` and `jobs` | 114, 83, 20 | 109, 68, 16 | 100 together |
| `keeper`, `executor` and `applier` | 51 | 53 | 20 |
| `flusher` | 19 | 19 | 9 |
| Cleaning and the index, on all nodes | 62 | 47 | 22 |
| Acceptors' network and writer | 49 | 43 | 29 |
| All, with the small threads | 403 | 361 | 180 |

## The phases

One run of `scripts/cost --rates 40000 --dir /dev/shm` for each build, in which the host took 4.9 and 7.5 cores. That makes the new build look the slower. The tail of each phase was not traced again: [the last trace](where-the-time-goes.md) has it.

| mean ms from a slot's proposal | the limit | 0d697c23 | 5597492c |
|---|--:|--:|--:|
| It is on the leader's disk | 0 | 3.0 | 3.8 |
| A standby has it, and shares leave | 2 | 9.3 | 11.2 |
| It commits | 22 | 34.3 | 37.8 |
| It is applied | 22 | 37.0 | 41.1 |
| Cores: computing; in the kernel; idle | | 12.4; 5.7; 10.1 | 10.5; 5.8; 10.3 |
| Threads that wait for a core | | 6.2 | 5.6 |
| The leader's `keeper` thread is busy | | 64% | 66% |

## What stands in the way

- **`clients` is now the largest part, and barely moved.** [About 60% of it](clients-turns.md) is h2, rustls, ciphers and system calls. The least program has its own HTTP/2 and TLS records.
- **The ordered threads were not changed.** [A value plane](the-ordered-thread.md) alone would save little of them.
- **Cleaning cannot copy runs of frames,** since [each is bound to its offset](the-cost-of-cleaning.md). That takes a new format.
- **An overload saves less than the best rate,** and reads that are quick now take CPU from the writes beside them.
