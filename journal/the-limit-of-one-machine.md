# What one machine can carry

## The problem

The aims were 100,000 writes/s within 50 ms on one log, half the CPU of a8e91248 at the peak, a third at 1,000 writes/s, and a median of 28 ms. **All four were missed.**
This entry says what the limit is, and which ways round it were tried.

A quiet 32-core VM (AMD EPYC) with all ten nodes and the load generator, folders in memory, the `larkspur` delays, and 200,000 records of 8 KiB that are being cleaned.
The builds ran in turn, for 2 to 5 s at each rate, and cells list each run. "Now" had scratch probes compiled in. Its last two rates came after 45 s more of load, and the runs at 1,000 met the cleaning that was left.

| offered | | a8e91248 | now |
|--:|---|--:|--:|
| 1,000 | cores | 4.2; 3.9; 4.0 | 3.2; 2.9; 3.2 |
| 40,000 | median, ms | 39.1; 38.3; 39.1 | 34.8; 34.7; 35.0 |
| | p99 | 53; 52; 57 | 46; 46; 47 |
| | µs a write | 348; 320; 332 | 365; 366; 379 |
| 50,000 | p99 | 89; 55; 63 | 50.1; 50.9; 48.5 |
| 100,000 | thousands saved, with refusals | 51; 53; 47 | 69; 73; 69 |

Without probes, on another VM, e469c044 took 355 to 360 µs against 321 to 323, had p99 65 to 69 ms at 60,000, and saved 72,000 to 76,000 of 80,000.
So **the peak costs a tenth more CPU than it did,** and is 4 ms quicker.

## The limit is the sum of all CPU

| e469c044 | 40,000 | 60,000 | 80,000 offered |
|---|--:|--:|--:|
| Cores: nodes; generator; idle | 14; 3; 14 | 21; 4; 6.5 | 22; 4.6; 5 |
| The busiest ordered stage, which is the leader's `keeper` | 55% | 71% | 75 to 78% |
| The executor, under its lock | 24% | 42% | 59% |
| Threads that wait for a core, on average (one run) | 4 | 9 | |

The 75% includes waiting: that thread ran for about 56%. Up to 60,000 no write waited for credit. In overload the leader waits for cleaning a quarter of the time, and otherwise for its runs.

Each step slows by about the same factor. Mean and p99 in ms, from one run:

| | 40,000 | 60,000 |
|---|--:|--:|
| In the leader's queue | 1.2, 3.2 | 0.8, 4.0 |
| Its run | 1.8, 6.3 | 3.5, 11.3 |
| From the proposal until the other site has it, of which 2 are the WAN | 4.6, 8.4 | 7.5, 20 |
| From the proposal to the fifth vote, of which 22 are the WAN | 26.8, 34 | 31.8, 54 |
| The whole call, at the leader | 31.9, 40 | 39.9, 72 |
| The whole call, at the other site | 35.6, 45 | 45.2, 80 |

So a median of 28 ms leaves 5.3 beside the WAN, and the path takes 12. No step has more than 2 of them.
An acceptor's threads wait 0.15 to 0.25 ms each time that they are woken, even with 14 cores idle. We take that for the time to wake a virtual core.

At 40,000, in µs a write: `clients` 105, `links` 77, `keeper` 32, acceptors' network threads 32, writing files 37, cleaning and the index 62, dealing and scanning 15, executing and applying 17.

## The roofline

| µs for one write | by itself | from |
|---|--:|---|
| A request through the kernel, rustls and h2 | 30 to 38 | [`examples/bare.rs`](the-cost-of-a-request.md) |
| 4.33 copies over TLS links, at both ends | 25 to 35 | [`cargo bench -p net`](the-cost-of-a-slot.md) |
| 5.33 copies into files, and one sealing | 13 | `scripts/roofline.py` |
| **The nodes' floor** | **68 to 86** | |
| The load generator, beside a cluster | about 70 | `scripts/cost` |

**The 32 cores are not 32 times one.** `scripts/roofline.py` prices a write's AES, TCP and files at 73 µs when it runs alone, at 122 in each of 16 copies side by side, and at 151 in each of 28 (one run).
By the middle factor the floor is 115 to 145 µs, and 185 to 215 with the generator. That is an estimate from parts; no program did all of them at once.

So nodes that did nothing but move the bytes would fill this machine at 150,000 to 170,000 writes/s. Our p99 passes 50 ms when 70% of the cores are in use, which for them would be 105,000 to 120,000.
To hold 100,000, ordering, the index, erasure coding, checksums and cleaning would have 10 to 40 µs together. Cleaning and the index alone take 62.

## What was tried

A scratch build switched every variant on or off at random each second, at 52,000 writes/s, and each second's figures were fitted to them. Cells are the mean change over three runs of 80 or 45 s.
The standard errors are about 0.2 ms, 0.8 ms and 2 µs. Runs differed by more than that, so believe only what is three times as large.

| variant | median, ms | p99 | µs a write | |
|---|--:|--:|--:|---|
| **The scrub's buffer is not zeroed** | -0.5 | -1.0 | -5 | Kept (8db3c5c7). jemalloc zeroes a large buffer by giving its pages back. |
| Chunks of rewritten headers have 341 rows, and 4,096 only with a backlog | -0.4 | -0.9 | -4 | Better in each run, but too near the noise to risk the pace of cleaning |
| Nodes hear of the live values 8 times a turn, not 16 | -0.5 | -0.7 | -9 | Dead values would take a further sixteenth of the live bytes |
| Shares never wait for the other site | -0.9 | -1.1 | +3 | Every slot would pay [the price of six votes](six-votes.md) |
| Each keeper has its own cores | -2.0 | -5.0 | -1 | This is the cost of sharing a machine, and no change to the program |
| Cleaning runs as `SCHED_IDLE` | -2.2 | -4.6 | +6 | Left on at 60,000 with four other variants, p99 was 353 ms and cleaning starved |
| as `SCHED_BATCH`; at nice 10; with slices of 20 ms | 0.0; -0.3; -0.7 | -1.5; -1.1; -1.5 | +1; +1; -1 | |
| Threads on a write's path have short slices | +0.3 | +1.4 | +2 | |
| The keeper's thread spins for 0.1 ms before it sleeps | -0.7 | -1.3 | +5 | |
| Always four threads for `clients`; for `links` | +0.6; +0.5 | +1.5; +2.0 | +3; +4 | |
| Those threads spread at 97% busy, not 80% | -0.2 | -1.0 | -7 | Not in one run of three, and bursts were not tried |
| Clients' turns of 0.25 ms; of 2 ms | +0.7; +1.0 | +2.3; +1.4 | +6; -3 | |
| No line for a name's connections | +0.3 | -0.3 | +1 | |
| A keeper gathers writes for 0.5 ms; for 3 ms | +0.1; +0.9 | +1.1; +1.1 | +7; -11 | |
| A run starts at 0.5 MiB; at 4 MiB | -0.9; +0.9 | +0.9; +0.7 | +8; 0 | |
| Slots of up to 2 MiB | -0.1 | +0.1 | -1 | |
| Accepts never gather | -0.2 | -0.7 | +3 | |
| Large stripes are written on the spot | -0.2 | +0.2 | 0 | |
| CUBIC in place of BBR | +0.2 | +0.5 | +2 | |

Larger slabs and rarer sweeps of jemalloc's thread caches took the allocator from 8 to 10% of user time to 7%, in profiles on a busy machine. That is 1% of a write, and we did not measure what it wastes, so it was left out.

## Wrong guesses

- **We expected threads that are 70% busy to be the queues.** More threads were worse. The queue is for cores.
- **We expected shorter waits to shorten a write.** Near the limit, each costs as much in wake-ups as it saves.
- **We expected a pass over the bytes to be done twice, or with narrow instructions.** AES and CRC use AVX-512, and the erasure code GFNI. Together they are about 6% of a profile.

## What is left

The variants that save CPU add up to a tenth at most, and each has a price. More needs a machine for each node, or [shards](../docs/shards.md).
One log on machines of its own, with links that are fast enough, has not been measured. The leader's `keeper` thread would be its first limit.
