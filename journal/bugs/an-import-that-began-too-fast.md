# An import began too fast, and was refused (A15)

**How it showed.** A stock client began 200 puts of 1 MiB over links of 500 Mbit/s, and a standby was stopped. In about four runs of ten, some puts got `too many requests`.

**Who found it.** The author of [the fix for puts that waited at a stop](puts-that-waited-at-a-stop.md), with its test.

**Cause.** A trace showed that the stop had no part in it. The window for large writes (`etcd-api/bulk.rs`) is wide open until it has seen a delay, so each of three connections
put seven writes inside within 15 ms. The leader's link needs 1.2 s for those, and more beside a link test. A write that waits 1.25 s at a keeper is refused.

**Fix.** A connection's large writes start slowly (`etcd-api/slow_start.rs`). It may have 2 MiB inside, and as much more as was answered in about the last 0.3 s.
The others wait before they have begun, so a stopping keeper still sends them elsewhere.

A small first size for the window itself would be shorter. But all clients share that window, and one that reads no responses could then hold all of it.

**Tests.** `TestStoppingAStandbyFailsNoPutOfAnImport` is no longer expected to fail. `slow_start.rs` has a test of the queue's length.

**Cost.** A burst of writes over 64 KiB on one connection takes up to two more round trips to reach its 8 MiB. If commits take over 0.3 s, it stays lower: at 0.6 s, about 4 MiB.
Many connections that import at once can still be an overload, and be refused.
