# What a write costs, and where its time goes

Twice the write path had been tuned from profiles, and twice the ceiling was somewhere else. Finding out why the leader did not start
its next run took a scratch build. So before the path was changed again, it was made to say where its time goes.

## What was built

- `leader_wait_seconds_total` adds up the leader's time by what kept it from executing, and `busy_seconds_total` the time at work of each stage that works in order.
- `slot_stage_seconds` times each slot from its proposal to four later stages.
- `scripts/cost` prints those beside the kernel's counts for each write, and beside a roofline.

We considered a trace that travels with each write. It would also show the time before the proposal. But it needs a field in three messages,
and clocks that agree across machines. Each stage of a slot is already a slot number that only rises, so four queues on the leader time them all,
with no change to the wire. What is left of `request_seconds` is then forwarding, gathering and execution, in one lump.

The roofline prices only the bytes, on the same machine: AES-GCM by `openssl speed`, TCP over the loopback, and direct writes over blocks that exist.
A record of 8 KiB crosses 4.33 links between nodes and one from its client, and is written 5.33 times. It leaves out compaction, the erasure code and all cache misses.

## a8e91248

A quiet 32-core VM (AMD EPYC), every folder in memory, the `larkspur` delays, 100,000 records that are being cleaned, three runs of five seconds.

| | at 1,000 writes/s | at 40,000 |
|---|--:|--:|
| CPU, µs a write | 3,674; 4,264; 3,850 | 347; 319; 334 |
| The roofline | | 65 to 70: AES 24, TCP 29 to 33, files 12 |
| Slots a second | 816 to 843 | 501 to 505 |
| Wake-ups a slot | 48 to 54 | 63 to 69 |
| Syncs a slot | 15 to 16 | 12 to 13 |
| System calls a slot | | 455 to 487 |

At 40,000, in µs a write: the threads for clients 85 to 94, links 71 to 76, all acceptors 63 to 67, compaction on the keepers 28 to 30, the keepers' own threads 20,
jobs 20, the executor 14, flushing 13. A slot was at a standby 6.6 ms after its proposal, and committed after 29.3. The median write took 39 ms, so 10 ms lay outside the slot.

**Our wrong guess** was that the bytes need about 100 µs, and that removing copies would get near that. They need 67, and the profile of the threads for clients is flat:
no function has 4%, and decrypting and the kernel's copy together have 7%. The rest is HTTP/2, tasks, locks and the allocator, on memory that has gone cold between turns.

## The cost of a slot

At 1,000 writes/s nearly every write has a slot of its own, and a slot costs 4.5 ms of CPU. System calls for each slot, from `perf trace` on a busy machine:

| the leader | | an acceptor | |
|---|--:|---|--:|
| `futex`, on the keeper's thread | 8 | `futex` | 2 |
| `writev`, on links | 7 | `pwrite` and `fdatasync` | 4 |
| `epoll_wait`, on links | 9 | `fstatfs` | 2 |
| `timerfd_settime` and `read` | 15 | `timerfd_settime` and `read` | 3 |
| `clock_gettime` of a thread's CPU time, for acceptors' allowances | 8 | | |

The timers are the injected delays, which a real cluster does not pay for. Half of their reads only learn that the timer is empty.

## Link-time optimisation

A flat profile suggests inlining across crates, so we tried `lto = "fat"` with one codegen unit, on the same kind of VM.

| CPU, µs a write | as built | with it |
|---|--:|--:|
| At 1,000 writes/s | 3,258; 3,490; 3,404 | 3,030; 3,319; 3,142 |
| At 40,000 | 293; 294; 300 | 284; 294; 292 |

That is 2 to 7%, with no change in latency. The build took over six minutes instead of a minute and a half, and it is the README's first command. So it stays off.

## After the pipeline, sealing and the journal

The same kind of VM, in memory, 200,000 records, the two builds in turn. Cells list each run.

| offered | | a8e91248 | ffce886f |
|--:|---|--:|--:|
| 1,000 | cores | 3.5; 3.6; 3.6 | 2.7; 2.5; 2.6 |
| | median, ms | 25.7; 25.8; 25.6 | 27.5; 27.3; 27.2 |
| 20,000 | p99, ms | 46; 47; 47 | 46; 46; 44 |
| | µs a write | 396; 412; 366 | 429; 426; 409 |
| 30,000 | p99, ms | 53; 53; 50 | 54; 51; 51 |
| 40,000 | p99, ms | 65; 54; 73 | 67; 53; 56 |
| | median, ms | 39.9; 39.1; 38.9 | 40.7; 39.3; 38.0 |
| | µs a write | 367; 355; 342 | 371; 369; 336 |
| 60,000 | saved | 55,157; 55,840; 57,579 | 57,152; 55,362; 59,165 |
| 80,000 | saved | 50,979; 55,019; 55,605 | 53,743; 51,140; 57,175 |

**In memory the three changes together gained nothing above light load.** We expected the limit to rise once the executor stopped waiting, since its lane had been
94 to 100% full. The lane is no longer full, and the limit is where it was. At the limit the leader now waits for cleaning a third of the time or more, and the nodes take
20 of the 32 cores beside the load generator, so a second ceiling lay just behind the first. The executor's work was 14 of some 350 µs, so its saving does not show in the CPU.

What is left, by size: the threads for clients, links and acceptors, which together are 70% of the CPU; compaction, which holds writers; and the 10 ms that a write spends outside its slot.

With all ten nodes on the VM's one disk, and otherwise the same:

| offered | | a8e91248 | c37b5588 |
|--:|---|--:|--:|
| 1,000 | cores | 4.3; 4.6; 4.2 | 3.1; 2.7; 3.0 |
| | p99, ms | 68; 46; 94 | 44; 124; 191 |
| 10,000 | median, ms | 37.4; 34.0; 41.6 | 33.6; 36.0; 34.2 |
| | p99, ms | 68; 60; 82 | 58; 63; 60 |
| | µs a write | 584; 562; 553 | 632; 654; 589 |
| 15,000 | p99, ms | 110; 83; 86 | 92; 258; 408 |
| 20,000 | saved | 15,837; 15,828; 15,984 | 14,987; 14,186; 15,028 |
| 30,000 | saved | 15,195; 15,135; 13,598 | 14,718; 15,273; 14,009 |

**Near the disk's limit the new build is worse:** it saved 5 to 11% less of 20,000, and had the longer tail at 15,000. We have not found which change costs that. The journal's extra block and sync for each
large batch are the first suspects. The runs at 1,000 came straight after the load, and may have met its cleaning. This VM's disk was slower than the one that gave a8e91248 23,000.

## After one task for each connection, gathered Accepts, one budget and the compactor's lane

In memory, as above. Keepers' disks are now encrypted too.

| offered | | a8e91248 | 5553f31b |
|--:|---|--:|--:|
| 1,000 | cores | 3.4; 3.4; 3.2 | 2.1; 2.3; 2.2 |
| | median and p99, ms | 25.6, 30; 25.6, 31; 25.3, 30 | 27.0, 33; 27.1, 33; 27.1, 33 |
| 20,000 | p99, ms | 47; 46; 45 | 44; 45; 44 |
| 30,000 | p99, ms | 50; 50; 54 | 60; 54; 51 |
| 40,000 | p99, ms | 62; 54; 63 | 64; 62; 48 |
| | median, ms | 39.4; 38.7; 39.2 | 36.8; 36.2; 35.1 |
| | µs a write | 366; 333; 332 | 326; 332; 310 |
| 60,000 | refused | 8,302; 12,367; 3,948 | none |
| | median, ms | 107; 110; 103 | 53; 50; 46 |
| 80,000 | saved | 55,781; 52,818; 50,386 | 61,265; 59,558; 67,717 |
| | p99 of those saved, ms | 158; 145; 174 | 1,482; 1,557; 1,505 |

The median at the peak fell by 3 ms, and the most that is saved rose by 5 to 14%. **The tail at the peak did not move,** and at 30,000 it may be worse. The first seconds of an overload are ten times as slow,
since [a queue counts as a burst](one-budget.md) until a write has waited 1.25 s.

With all ten nodes on the one disk. The host took much CPU during the second pair of runs, and some during the new build's third, so this shows neither a gain nor a loss.

| offered | | a8e91248 | 2bc3d39c |
|--:|---|--:|--:|
| 10,000 | p99, ms | 62; 66; 69 | 50; 1,043; 92 |
| 15,000 | p99, ms | 78; 849; 108 | 168; refusals; refusals |
| 20,000 | saved | 14,539; 6,306; 13,668 | 16,479; 10,346; 12,058 |
| 30,000 | saved | 15,905; 3,886; 13,709 | 14,919; 15,074; 12,837 |

We had expected half the CPU from removing layers and hand-offs. But [TLS and HTTP/2 alone](the-cost-of-a-request.md) take 30 to 38 µs of a request, and [a link](the-cost-of-a-slot.md) is half kernel and a fifth AES.
At the limit the nodes take 22 cores and the load generator about 5, so this machine is nearly full. 100,000 a second need about 250 µs a write on it.

## Overloaded disks

`TestAnOverloadIsRefusedOnArrivalAndTheRestIsSaved` had failed once, and was marginal on a crowded machine. On a quiet VM, each copy on cores of its own, the part that it saved with slow keepers' disks was
89 to 101% at a8e91248 (18 runs) and 87 to 101% at c37b5588 (66 runs), where it needs 70. But 2 of those 66 runs failed. In the one whose output we kept, 55 puts timed out instead of being refused; the ten that it listed were all sent 0.4 s before the load ended.
None of a8e91248's 18 did. With that case alone, on two cores each, both builds then passed 64 runs of 64. So the cause is open, and so is whether it is new.
