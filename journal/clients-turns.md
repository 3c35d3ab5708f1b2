# What a call costs on the threads that serve clients

**Problem.** Keepers' `clients` threads took 65 to 73 µs for a write of 8 KiB, and more for a read ([the profile](before-the-turns.md)).
The plan was to make the turn the unit of work: no task, channel, timer or lock for a call, and pools, meters and the audit book charged once a turn.

All figures are from a **crowded** 32-core Xeon VM, with incremental builds, nodes and generator on eight cores, and runs of three seconds.
The same build varied by 10% between runs. Unless a line says otherwise, 100 connections called one keeper, with the `larkspur` delays.

## Where the time goes

By `perf` with call graphs, as a part of the `clients` threads, after the changes below.

| | a write, at 13,000/s | a read, at 55,000/s without delays |
|---|--:|--:|
| Inside `h2`, with rustls and the socket below it | 51% | 39% |
| Sealing the value, or finding and opening it | 7% | 21% |
| Handing the answer to `h2` | 3% | 3% |
| Sleeping, and polling the sockets | 7% | not noted |
| Rights | 1.4% | 1.6% |
| The audit event | 2% | 2.6% |
| To the keeper's thread and back | 4% | 6% |
| Pools, admission and meters | about 2% | about 6% |
| The call's task and futures | about 9% | about 7% |

The profile is flat: no function of ours has over 1.5%. **No lock is contended,** even at 55,000 reads a second.

## What was changed

| change | before | after |
|---|---|---|
| The head is read in one pass, and the path matched once. A connection is checked for admission only until it first passes. A message that came with its headers needs no timer. The cork borrows its thread's buffer, and does not enter TLS when there is nothing to read or flush. | A write: 66.9; 63.2 µs. A read: 90.5; 74.6 | 62.0; 63.5. And 73.4; 70.5 |
| A turn's reads wake the audit file's thread once, and share one wait for it. A write whose event is in the log does not wait for the file. | `audit-spool`: 6.1; 6.7 µs a read | 1.5; 1.5 |
| Turns are an eighth of a call's usual time apart, not a 32nd. The limit is still 1 ms. | 20,000 reads/s of 3.3 ms, without delays: 112; 116 µs on all nodes | 96, and 0.1 ms more |
| A quiet connection is pinged at growing intervals, and has no timer of its own for the clock. | 6,000 connections that each read once in 20 s: 0.40 cores | 0.09 |

The first two were timed together, so the read's gain belongs to both. **The write's gain is within the noise:** it is 4 to 8% beside the `links` threads of the same runs.

At first the shared wait made reads 0.7 ms slower: the thread had begun its pause by the time that the file was written. It now does not pause while answers wait for the file.
That took the median from 25.1 back to 24.2 ms, at the same CPU.

All changes together, on all three keepers with 300 connections, in three runs of each build in turn:

| µs on `clients` | before | after |
|---|--:|--:|
| 2,000 writes/s | 214; 201; 218 | 200; 193; 201 |
| 15,000 writes/s | 75; 75; 75 | 73; 68; 68 |
| 15,000 reads/s, with `audit-spool` | 98; 94; 92 | 76; 78; 76 |

The second build also has other changes to links and acceptors. Its writes were timed before the fix of the pause, and its reads after it, in runs of their own, beside which the first build took 91.

The old interval suited calls of 30 ms, and gathered almost nothing for reads of 3. Clients that wait for each answer lose nothing by the new one:
20 and 60 of them did 6,400 to 19,300 calls a second, within 1% of before, in three runs of each.

## Healthy connections in an overload

With 20,000 calls a second offered to a cluster on three cores, 37,000 failed because their connections had been sent GOAWAY. The answer to a ping lay unread behind the
connection's own calls. The 750 ms are now counted in ticks, and a tick counts only if the connection is not waiting for our thread. In the same run, none then failed so.

With the generator on cores of its own, and 24,000 offered, 23,000 failed so before and none after.

A client that is itself too slow to answer a ping still gets GOAWAY: in one later run, whose generator shared three busy cores, half of all calls failed so. TCP's count of packets out of order could tell it from a lossy link, but Linux 4.19 lacks that.

## Tried, or weighed, and not kept

| option | result |
|---|---|
| All connections are read, then all calls run, then all answers are written, to keep each stage's code in the cache | 58.3; 62.8 µs against 62.0; 63.5, and the same beside `links`. No gain for reads. |
| Turns of 2 ms | 57.8 against 66.4 µs, and 281 against 300 on all nodes, for 0.5 ms more. One run. Latency is the harder target. |
| Turns of a quarter of a call's time | 91 µs for those reads, but 0.5 ms more |
| Larger thread caches and slabs in jemalloc | The allocator's part fell from 6.7% to 5.5%. [They cost memory](spreading-values.md). |
| One request to the keeper for all reads of a turn | Not built. The keeper's thread takes 14.6 µs a read at 20,000/s and 5.4 at 55,000: it pays for wakes, and hardly for reads. |
| A table of plain calls without futures, and pools charged by the turn | Not built. By the table above it could save a tenth, or 5 to 9 µs, and it needs a second path through every rule. |
| rustls's unbuffered interface | Not built. In 0.23 it still copies each record into a vector. It would save about 4% of a write in the deframer's buffer, and add a copy to each response. |

**Our wrong guess** was that tasks, channels and locks were most of the cost. They are about a fifth. What stands in the way is `h2`, rustls, the ciphers and two system
calls for each call, which are some 60% of a write here. On one connection, which shares the system calls, a write still takes 41 µs.
