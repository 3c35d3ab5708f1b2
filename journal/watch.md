# Watch without a cost to writes

**Problem.** Watchers need every change, in order, on any keeper and after any fault. The executor
has no time to spare, and history can be short: at the peak `dev` keeps 0.4 s of it, and the default
4 GiB is 13 s.

**Where events come from.** Only the last was built; the others were ruled out by reasoning.

| source | why not |
|---|---|
| A queue for each watcher, filled by the applier | Writes pay for watchers, and a slow one needs a second path anyway. |
| Scanning the versions in the newest snapshot after each commit | The sweep may have been there first. One stall longer than the history would cancel every watch, even those on keys that never changed. |
| The log's end, read once for all watchers; history for those that lag | Chosen. |

A watch is then only a range and a revision. It asks three things: where is now, wait for news, and
give me a page. None needs state at the keeper that answers, so the same three go to another keeper
when this one has no seat in the shard. Waiting and reading are separate so that a page is read only
once there is room to send it. That costs a forwarded watch a second round trip.

**Wrong guess.** We took a version that is written and swept within one batch for a rarity of full
disks, and at first (6723433) just cancelled all watches when the log lacked one. The campaign keeps
256 KiB of history, less than one batch under `-heavy`. One round went through 2,620 watches, and
checking so many took long enough that we stopped it. Now the sweep leaves the open batch alone
(969794c), which also removed that case from the code. A heavy round then checked 579,671 events.

**Found by reading.** A stalled watcher may wait for ever, since it holds only its own connection's
room. But a very large revision takes one of the keeper's four lanes for long reads, and could queue
behind the stalled response. Four such clients stopped all long reads. The first test for that passed
without the fix, because its stalled calls timed out just before its read did.

**What etcd taught.** Random watches, compared with etcd 3.4.23, differed in two ways, both where one
transaction changes a key twice. `prev_kv` is the value before the *revision*, not before the
change; and a key that is deleted and put again has none.

**Where we differ on purpose.**

- A watch may start at the compacted revision, but compaction removes that revision's deletes. We
  count the revision's versions, and cancel if one is missing.
- etcd answers a progress request once for the whole call, and the Go client then moves every watch
  to that revision. With several shards on one call that would skip events, so each watch answers.

**Measured** on a 32-core VM, but with a load average of 200 from other work, so only roughly: `dev` in
memory, 80,000 writes of 8 KB offered in 8 s (of which up to a quarter failed, with or without
watchers), and all watchers on the leader.

| watchers | leader's CPU, s | of that the executor | leader's peak memory, MiB |
|---|---|---|---|
| none | 7.8, 7.2 | 1.2, 1.1 | 403, 383 |
| 10,000 on quiet prefixes | 8.5, 7.3 | 1.2, 0.9 | 483, 456 |
| one on everything | 7.4, 7.3 | 0.9, 0.8 | 390, 431 |
| 50 on everything, never reading | 7.2 | 1.0 | 521 |

In its second run the watcher on everything fell behind and was cancelled.

**A thousand watchers at 25,000 writes/s.** Later, with the stock Go client on 50 connections, all folders in memory, and runs of 3 s on a busy VM. CPU is that of all ten nodes.

| writes that some watch is told of | µs of CPU a write | write p50, p99, ms |
|---|--:|--:|
| no watchers, twice | 239, 242 | 30, 36; 30, 42 |
| none | 237, of which 3 follow the log | 30, 35 |
| a tenth, twice | 268, 288 | 30, 38; 30, 36 |
| all | 326 | 30, 36 |

So watching costs about 1%, and sending an event of 8 KB costs about as much as a read or two: the 5% is passed once some 3% of the writes are sent to someone.
Before the tail worked in turns of 5 ms, and small pages were made on the watch's own thread, the last row had a p99 of 53 ms, and the threads for disk reads took 38 µs instead of 5.

**Left.** Each creation waits for a confirmed read, and the Go client creates one watch at a time.
So it needs a round trip to the third acceptor for each watch that it resumes.
