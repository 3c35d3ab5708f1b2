# One request stopped all three keepers (CL2)

**How it showed.** One nested transaction of 74,000 counts, over 4,000 deleted keys or at an old revision, stopped all writes for 18 s to over ten
minutes. The right to read one prefix was enough.

**Who found it.** An independent search for bugs in 0acf3d4.

**Cause.** Budgets counted only the keys that were found: not scans begun, deleted rows, older versions or long keys. A forwarded read began on a
thread that carries heartbeats, and a busy executor passed for a hung disk. Either way the lead moved, and the request followed it.

**Fix.**

- One `Meter` (`store/meter.rs`) is charged for every lookup, scan, row and byte of a request. Past its limit the request is undone, with `too many keys`.
- A write first gets 5 ms of work. One that needs more steps aside, and such writes go one at a time (`keeper/term/cold_writes.rs`).
- The executor and the warmers report progress, and only a job that makes none counts as hung.
- Other keepers' questions run on the clients' threads. A transaction of over 512 operations is decoded and checked on a thread apart.
- A read stops when its caller has gone, also at another keeper (`Call::Cancel`, in protocol 8). A rehearsal stops once its writes have been refused.

**Tests.** `TestOneCostlyWriteDoesNotStopTheLog`, `TestOneCostlyReadDoesNotStopAKeeper`, `TestOneCostlyForwardedReadDoesNotStopTheLog`,
`TestAFloodOfCostlyWritesDoesNotStopTheLog`, `TestAbandonedReadsGiveUpTheirLanes`, `records/tests/records/work.rs`, and `a_job_that_gets_on_has_not_hung`.

**Cost.** A write of over some 5,000 keys is run twice, and waits for others of its kind. A transaction that only reads now has a limit. A forwarded
read changes threads twice more. The effect on throughput was not measured. One client can still take about half of the executor's time.

## An independent attempt to break it

**Broke: a flood of writes that each just fit the first 5 ms.** With 2,000 at once that each count 15,000 keys, another client had 7 of 15 puts refused with
`too many requests`, and went 5.7 s without one, on a crowded machine. Before the fix it was 6 of 16. Admission counted calls and bytes, and not their work, so
the leader's queue overflowed for all alike. `TestAFloodOfLightWritesGetsNoOtherClientRefused` shows it.

**Held:** 32 transactions of 74,000 operations at once, over and over, delayed another client's transactions of 1,000 puts by at most 2.1 s, and none was refused.
30 deletes at once of 3,600 records each, which they returned, were all done. **Not tried:** long keys on a cold disk.

## Floods of light writes

A limit at each keeper could not cure that: a write's work is known only once it has run, and by then a burst is in the leader's queue.

**Fix.** A command carries its client, and the leader has a queue for each (`keeper/term/fair_queue.rs`). Each is charged for the work and the bytes of its writes, and the one
that has been charged least goes first. Cold and costly writes take turns in the same way. A run ends after 128,000 keys' work, and not 512,000, since another client waits for it. On the way there,
admission keeps an equal part for each name, large writes take turns by name, and no name can fill a queue of bytes (`keeper/held_bytes.rs`).

**Tests.** `TestAFloodOfLightWritesGetsNoOtherClientRefused` and `TestAFloodOnManyConnectionsOfAForwardingKeeperGetsNoOtherClientRefused` failed before. In the second, the other
client now went at most 0.4 s without a write. Also `clients_get_equal_work_however_long_their_queues_and_whatever_they_had_before` and `a_client_on_many_connections_leaves_another_its_part`.

**Cost.** A command between keepers is eight bytes longer. Commands are not stored, so no file changes. With several clients, the leader's queue may hold up to twice `queue_bytes`.
