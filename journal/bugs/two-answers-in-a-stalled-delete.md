# A stalled large delete gave two answers at one revision

**Found by** an independent check of [the fix for LD1](reads-waited-for-a-stalled-delete.md), by reading. That fix caused it.

**How it showed.** Once a large delete had stood still for five seconds, a read left its range out, under the present revision.

- If no piece had deleted anything yet, that was the revision before the delete, at which other reads still had the records.
- After the delete had ended, a read at that revision had the records which no piece had reached by then.
- A RangeStream or a paged list that began in the stall failed once the delete went on, and a transaction that also named an earlier revision waited.
- By reading, `import` took the stall for the delete's end, and could meet deletes of records that it had not copied.

**Cause.** Each reader decided by its own timer, and nothing recorded what it had shown.

**Fix.** The leader commits the decision, as a byte on the delete's row, at a revision after the one before the delete. If there is none yet, it deletes one record to make it.
A marked delete's range is empty at every later revision, during the stall and after it. No read of those revisions was answered before the mark. Each range and comparison of a transaction is judged by itself.
`import` replays events on what it has read, so it sets `follows_pieces`, and waits as it does for any large delete.

**Watchers.** They still get the deletes piece by piece, so in a stall a read lacks records that a watcher has yet to lose. Their copies are promised to be exact only outside a large delete.
One that lists in the stall is later told of deletes of keys that it does not have.

**Rejected.** To read every large delete as ended from its first revision: reads and watches would then disagree in plain use too. To refuse every read between pieces: streams would still fail.

**Tests.** `one_that_full_disks_stop_reads_as_ended_and_each_revision_keeps_its_answer`, and the mutant `stall-marked-at-the-revision-before`.
