# A slow second failed puts of an import (A15)

**How it showed.** `TestStoppingAStandbyFailsNoPutOfAnImport` failed once in `./check`, and in 5 of 162 runs of its own.
Four times, dozens of puts got `too many requests`. Once, a put ended with its connection, and its outcome was unknown.

**Who found it.** `./check`.

**Cause.** The import fills the leader's link, so after two seconds the keepers test their links. For about a second that leaves a third of the usual rate. A busy disk does the same.

- [Slow start](an-import-that-began-too-fast.md) had let in about twelve writes at the earlier rate, and the last waited at the leader for over 1.25 s. One refusal marks an overload, so those behind it were refused on arrival.
- A stopping keeper began writes for 2 s, and closed its connections after 3.5 s. A write that waits 1.25 s at the leader cannot commit in what is left.

**Fix.**

- If a connection has lately had a large write held back, a refused one is sent again every 0.2 s, and the others go in single file (`etcd-api/slow_start.rs`).
  A refused write has had no effect, so none is applied twice. That lasts for 2.5 s, and begins anew only after 8 MiB or 30 s without a refusal.
  It is done only for a call with no deadline, or with over 12 s left.
- A stopping keeper [sends waiting writes elsewhere](puts-that-waited-at-a-stop.md) after 1 s, and with them those that wait to be sent again (`etcd-api/closing.rs`).

**Two tries that failed.** The first sent writes again whatever their deadline, and began anew after three answers. A tester of the fix found that this made [a lasting overload on one connection](an-overload-on-one-connection.md) worse:
puts grew old at the keeper, and dozens timed out that had been refused before. The second went by the rate at which the connection was answered. It still saved less there, and failed a third of the imports.
From the keeper, an import and an overload look alike. What differs is how long the caller will wait.

**Tests.** `TestABriefCapFailsNoPutOfAnImport` failed 9 runs of 9 before, and passed 56 of 56 after. `slow_start.rs` tests when the retries end, and `closing.rs` the time that is left to a write. The test that first showed it is unchanged.

**Cost.** When a real overload begins, an import with a long deadline hears of it up to 5 s later. One with a short deadline is refused in a slow second, as before. At a stop, a call that is still arriving after 1 s is refused, where it had 2 s.

**The last try, checked.** An independent check ran 26 overloads on one connection with it and 26 without. No put was lost, applied twice or applied after a refusal, and most settings saved as much as before.
Two did worse, in small samples and for no known cause. With a deadline of 6 s through a standby, 21 puts timed out in six runs, against 2 in five. With deadlines of 5 s and 30 s mixed, a sixth fewer were saved.
Under capped links, a write that has begun can still outlast a stop, and then has an unknown outcome.
