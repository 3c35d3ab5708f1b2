# One thread owns a link

All figures are from a 32-core Xeon VM with a load of 60 to 150 from other work. Nodes and generator had eight cores to themselves, with folders in memory, the `larkspur` delays and values of 8 KiB.
Runs took 4 s, and the same build varied by a tenth. So trust the ratios.

**Problem.** Keepers' `links` threads and acceptors' network threads took 410 µs of a write at 2,000 a second, and 103 at 16,000: a third of all CPU ([before](before-the-turns.md)). The aim was half.

**How we knew where.** At 2,000 writes/s the nodes sent about 8,000 messages a second, so one cost 100 µs at its two ends. No function of ours had 3%: each message ran through some 150 that had gone cold.

| µs a write by `perf`, keepers' and acceptors' together | 2,000/s, before | after the first step | 15,000/s, before | after it |
|---|--:|--:|--:|--:|
| Sending and receiving in the kernel | 84 | 88 | 24 | 24 |
| `epoll` | 31 | 25 | 5 | 5 |
| AES-GCM | 28 | 29 | 12 | 12 |
| Copies, the allocator and rustls | 59 | 60 | 25 | 26 |
| tokio and futures | 68 | 0 | 14 | 0 |
| All else: our code, decoding, clocks, page faults | 120 | 125 | 27 | 29 |
| All | 390 | 327 | 107 | 96 |

## What was changed

1. **A link is a state machine on an `epoll` thread** (`net/pump.rs`, `reactors/pollers.rs`). It was seven futures, a task and a channel for each stream, and a timer and a second descriptor of its own.
   Its task now only waits for a failure or a change of trust. A thread has one timer for all its links, and a link that has just sent something skips its ping. The bytes on the wire are the same.
   Callbacks have no runtime, so forwarded calls wait on a new thread, `calls`.
2. **Keepers tell each other of changed standings,** from protocol 14 on, and ask once a second instead of twenty times.
3. **An acceptor wakes for the leader** (`acceptor/spreaders.rs`). After fragments, a link's sockets wake the thread only for 256 KiB (`SO_RCVLOWAT`), until an Accept lacks fragments or 10 ms have passed.
   A standby's probes share that link, so they can seem up to 10 ms slower, where 100 count as slow. So can its Prepare.

| µs a write, each run | before | step 1 | steps 1 to 3 |
|---|---|---|---|
| 16,000/s, keepers' `links` | 63, 68, 68, 67, 66 | 55, 59 | 54, 59, 55 |
| 16,000/s, acceptors' network | 36, 36, 37, 36, 35 | 29, 31 | 26, 27, 24 |
| 16,000/s, p99 in ms | 50, 40, 51, 44, 44 | 48, 38 | 49, 42, 36 |
| 2,000/s, keepers' `links` | 273, 283, 279, 251 | 237 | 216, 213, 182 |
| 2,000/s, acceptors' network | 127, 130, 130, 120 | 111 | 95, 97, 83 |
| 2,000/s, median and p99 in ms | 26.2 to 26.6; 29.1 to 29.6 | 26.5; 31.7 | 25.9 to 26.3; 28.8 to 29.3 |

- Step 3 alone, switched on and off in one build, took the acceptors from 29 and 31 µs to 25 and 25, with the same median. Its p99 was 61 and 35 ms, against 48 and 38. It does nothing unless keepers spread values, and little once a parcel nears 256 KiB.
- Step 2 was not timed alone. With step 1, an idle keeper fell from 0.045 cores to 0.026 among 3 keepers, and from 0.073 to 0.040 among 12 (one run each, on shared cores). It holds 144 and 277 descriptors, for 221 and 487.
- With clients at all six keepers of two shards, and no delays, keepers took 435 and 446 µs a write at 8,000 a second, against 460 and 468. So the thread for forwarded calls costs less than the links save.

## What did not help

- **rustls's unbuffered interface** was read again at 0.23.49, and not built. `encrypt` seals into a new vector and then copies that into the caller's buffer, which is one copy more than now. Reading would save one of three copies.
  It has no exporter, which renewals sign. Version 0.24 is not yet released.
- **Five stripes waiting for each stream,** as the old tasks' queues allowed ([patch](attempts/deep-stream-queues.patch)). We feared that one stripe would starve the other streams on a lossy path.
  With 1% loss at 35 ms and 110 MB/s offered, six runs side by side carried 73 to 89 MB/s with the old code, 81 to 99 with one stripe, and 60 to 90 with five. Six earlier runs with one carried 72 to 105. Without loss it carries all 110.
- **We expected half from removing the runtime,** and got a fifth.

## What stands in the way

- **At light load, the number of messages.** The kernel and AES alone take 142 µs, which is over a third of the cost before. Of the messages in a second at 2,000 writes, 2,300 are Accepts and votes, 1,360 forward a single write,
  1,100 are probes and heartbeats to acceptors with their answers, and 540 are `Synced` and `Taken`, which might travel with the next message.
- **Under load, rustls's records.** Copies, allocations and rustls take 26 of 96 µs. Records of our own might save half of that, and are [still not worth their risk](the-cost-of-a-slot.md).
- **One link now uses one core.** It carried 1.2 to 1.4 GB/s on loopback, with both ends on three busy cores. Before, several threads could encrypt its streams.
- **Idle cost still grows with the cluster.** Each keeper has three links to every other, pinged four times a second from both ends. Only dialling on demand ends that.
