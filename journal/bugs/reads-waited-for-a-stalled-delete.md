# Reads never returned if disks filled during a large delete (LD1)

**Found by** an independent check of earlier checks' leads.

**How it showed.** A list that met the range got no answer for 75 s, until there was room.

**Cause.** Reads wait for a large delete, only housekeeping advances it, and that stops on a full disk.

**Fix.** Once reads have found it at the same piece for five seconds, they get a view without its range (`records/stalled.rs`). The delete is committed and nothing can write there before its end, so that is linearizable.
The revision before the delete would not do, since other keys have changed since. Nor do reads always skip the wait: such an answer is ahead of its header's revision, as watchers have yet to get the deletes.

**Tests.** `reads_are_answered_as_if_it_had_ended_once_it_has_stood_still`.

**Cost.** Such a read scans where it would have used the counts. A transaction that also names a revision before the delete still waits.
