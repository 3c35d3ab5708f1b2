# Reads never returned if disks filled during a large delete (LD1)

**Found by** an independent check of earlier checks' leads.

**How it showed.** A list that met the range got no answer for 75 s, until there was room.

**Cause.** Reads wait for a large delete, only housekeeping advances it, and that stops on a full disk.

**Fix.** When the disks hold housekeeping back, the leader commits a mark on the delete. Reads then get a view without its range (`records/stalled.rs`). The delete is committed and nothing can write there before its end, so that is linearizable.
The revision before the delete would not do, since other keys have changed since. A first fix, by a timer in each reader, [gave two answers at one revision](two-answers-in-a-stalled-delete.md).

**Tests.** `one_that_full_disks_stop_reads_as_ended_and_each_revision_keeps_its_answer`.

**Cost.** Such a read scans where it would have used the counts. The mark is a slot of a few hundred bytes, which must fit as a revocation's does. It takes effect only at `upgrade`.
