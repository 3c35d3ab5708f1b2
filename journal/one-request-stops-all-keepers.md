# One request stopped all three keepers (CL2)

**How it showed.** One nested transaction of 74,000 counts, over 4,000 deleted keys or at an old revision, stopped all writes for 18 s to over ten
minutes. The right to read one prefix was enough.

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

**Still open: a flood of writes that each just fit the first 5 ms.** With 2,000 at once that each count 15,000 keys, another client had 7 of 15 puts refused with
`too many requests`, and went 5.7 s without one, on a crowded machine. Before the fix it was 6 of 16. Admission counts calls and bytes, and not their work, so
the leader's queue overflows for all alike. `TestAFloodOfLightWritesGetsNoOtherClientRefused` shows it.

**Held:** 32 transactions of 74,000 operations at once, over and over, delayed another client's transactions of 1,000 puts by at most 2.1 s, and none was refused.
30 deletes at once of 3,600 records each, which they returned, were all done. **Not tried:** long keys on a cold disk.
