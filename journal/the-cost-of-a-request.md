# The cost of a request, from a client's socket to the keeper and back

At 40,000 writes/s the keepers' `clients` threads took 92 to 115 µs for each put of 8 KiB, and 10 ms of the median lay outside the slot
([what a write costs](what-a-write-costs.md)). The aims were 35 µs, and 3 or 4 ms. **Both were missed.** The time outside the slot fell by 2 ms. The CPU fell only at the limit.

## What the libraries alone cost

`crates/tools/blindlog/examples/bare.rs` is tokio, rustls and h2 on one thread. It drops each put, and answers after 25 ms. It neither seals nor checks anything.
CPU for each put, by the thread's own clock, on one core of a busy 32-core VM (AMD EPYC):

| puts a second | connections | pause between turns | bare, µs | a keeper at 2713d256, µs |
|--:|--:|--:|--:|--:|
| 13,333 | 4 | 1 ms | 17 | |
| 13,333 | 100 | none; 250 µs; 1 ms; 2 ms | 32; 35; 30; 38 | |
| 6,000 | 100 | 1 ms | 45 | 70, 72 |

The second row is one keeper's part of the peak. So **the libraries and the kernel alone take the whole 35 µs**, and about 60% of what a keeper does under like conditions.
The bytes need far less. In a keeper's profile the two passes of AES have 7% and the kernel's copy 1.5%, which is a roofline of 6 to 8 µs, before the two system calls.

| share of a keeper's `clients` threads at 2713d256 | % |
|---|--:|
| The kernel, which on the loopback includes delivering the answer and waking the client | 26 |
| h2 | 17 |
| Our own functions | 14 |
| tokio, and futures that only pass a poll on | 16 |
| AES | 7 |
| Copying | 6 to 8 |
| The allocator; rustls; the rest | 4; 3; 7 |

The samples fall on whichever function first touches one of a connection's allocations. One that only clones an `Option` has 0.4%. A connection is some dozens of allocations in the kernel, rustls, h2 and our code,
and is visited twice for each request, milliseconds apart. So we take the cost to be waiting for memory. The VM has no counters that could prove it.

## Measuring on a busy machine

One binary took between 56 and 72 µs within minutes, and 85 under `perf record` at 10 kHz. Runs in turn could not show 5%.
So two builds ran at once, as the two standbys of one cluster, with their `clients` threads on the same core and a load generator each. Two bare servers that were set side by side in this way agreed within 0.3%.
The rate was only 2,500 to 3,500 a second each, so these caches were colder than at the peak.

| change, each against the one before | CPU of `clients` | kept |
|---|--:|---|
| Calls run inside their connection's task, and its ten reasons to close have a waker of their own (07bf7c43); with it, batches between threads (fafdb601) | -7% | yes |
| That task is one flat struct, and calls are `async-task`s (1d4fa2c1) | -3%, -4% | yes |
| Sockets borrow the thread's read buffer (85d6f655) | -0.5% | yes, since it saves 32 KiB for each connection |
| A keeper's handle is shared, not copied, and meters are remembered (46e02811) | -2% | yes |
| Pools keep clients in a B-tree, not under SipHash | +1%, -3% | yes |
| h2 is given 512 bytes first, so that it makes room before the rest is copied in | +1%, -1% | no |
| Huge pages for the heap (`_RJEM_MALLOC_CONF=thp:always`) | -2%; none for the bare server | no |

**Wrong guesses.** We expected a task for each call to be dear. The first way of doing without one had a table of wakers and a queue, and those four new allocations for each connection cost
over 3%, which was much of what it saved. We also expected copies to matter. One of 8 KiB costs about as much as two small cold objects.

## Three waits became one

A write waited for its thread's turn (2 ms apart), then for the keeper's next look (1 ms), and its answer for another turn. Now turns are at most 1 ms apart,
and each ends by waking the keeper (`reactors::wake_soon`). The keeper hands each thread all its answers at once, which ends the pause (`reactors::Answers`).
The keeper's own timer for requests is gone.

## All of it together

A quiet 32-core VM, `scripts/cost --dir /dev/shm --records 200000 --rates 1000,40000,70000 --seconds 4`, the builds in turn, with the same generator. Cells list each run.
The host took much CPU away during the first pair, and some during the second.

| offered | | 64a7947c | with these changes |
|--:|---|--:|--:|
| 1,000 | cores | 3.2; 2.7; 2.7 | 3.1; 2.8; 2.8 |
| | `clients`, µs a write | 370; 263; 222 | 301; 267; 272 |
| 40,000 | median, ms | 67.1; 37.8; 38.7 | 38.3; 35.4; 36.0 |
| | that less the slot's mean time to commit | -; 9.1; 9.5 | 7.0; 7.2; 7.4 |
| | p99, ms | refusals; 51.1; 53.9 | 164; 48.6; 48.7 |
| | `clients`, µs a write | 108; 93; 92 | 101; 92; 100 |
| | all nodes, µs a write | 378; 337; 340 | 372; 333; 365 |
| | wake-ups a write | 0.75; 0.94; 0.92 | 1.08; 1.12; 1.11 |
| 70,000 | saved a second | 49,914; 52,380; 59,119 | 47,978; 63,112; 60,977 |
| | `clients`, µs a write | 122; 118; 103 | 116; 85; 94 |

At the peak nothing is left of the saving. The likely cause is the fifth more wake-ups that the shorter waits bring; we did not time the two apart there.
Of the 7 ms that remain, about 3.6 are there at 1,000 writes/s too: the wait for the next batch, the generator's own pacing, and the 2 ms to the other site and back for a third of the clients.

**What would reach 35 µs.** Only a transport with far less state for each connection, or several requests for each visit, as the row with four connections shows.
The first means our own HTTP/2 and TLS records on a port that hostile clients reach, and we chose to stay on the libraries. Not tried: keeping these threads on fixed cores, and spreading over more of them later than `reactors` does.

## The load generator

Against six bare servers on the same VM, `blindlog bench` offered 100,000 puts/s over 300 connections with nothing failed, a median of 30.4 to 30.7 ms, p99 32.4 to 33.1, and was late by under 0.9 ms at p99.
The servers hold each put for 25 to 28 ms, and have turns and timers of 1 ms. So the generator is no limit by itself, but **it takes 5.9 to 6.4 of the 32 cores**.
With a runtime for each of its threads, and each request sent from its connection's thread, that was 5.4 to 6.0. Half a core did not pay for changing the instrument in the middle of a comparison.

## A thousand watches

A stock client asks for its next watch only once the last is created, and each waited for a confirmed read: 23 s for a thousand. Nothing can be batched, since the requests are not there yet.
Now `created` is sent at once, with the revision that the same call was told under a quarter of a second ago. The watch then makes its own confirmed read before it sends anything else,
so rights, compaction and events are as before. With `etcdctl`, whose keeper was killed, all thousand had their next event within 0.4 to 0.6 s.

That version did so in any call after its eighth watch. The comparison with etcd then failed: it makes watches between writes, and expects the present revision in each `created`.
No answer can have that without a round trip. So now a call counts as resuming only after twenty watches, none of them from now on, which adds 0.3 s across the WAN.
