# A delete over an emptied range was refused each time, and unseated the leader (LG2)

**How it showed.** After 5 million adjacent records had been deleted and swept, deleting the same range got `too many requests` 30 times of 30,
and the lead moved 11 times.

**Who found it.** An independent search for bugs in 0acf3d4.

**Cause.** The index keeps a mark for each deleted row, and the write passed over them all in one go. That took longer than a write may wait,
and longer than a job may take before it counts as hung.

**Fix.** The executor remembers ranges that hold little but marks, with the few keys that live in them, and keeps that true as it seals each batch
(`store/sparse.rs`). After 250,000 new marks a write is undone as `Unfinished`. The client's keeper sends it again, and it skips what is known.
So other writes run between the steps, nothing goes on once the client has gone, and the try that completes is atomic.
[CL2](one-request-stops-all-keepers.md) has the budget, and the rule for hung jobs.

**Tests.** `TestDeletingAnEmptiedRangeUnseatsNobody`: over 6.4 million marks the first delete took 4.8 s on a crowded machine, and the next two under 50 ms.
`a_delete_crosses_deleted_rows_in_steps_and_misses_no_write_between_them` and `ranges_that_are_skipped_show_every_write`.

**Cost.** A commit for each step, and up to 64 MiB at the leader until a minute after the last use. A new leader starts again. Where over one row
in nine is alive, the marks count against the write's budget, at half a key each.

## An independent attempt to break it

**Broke: a delete of what is left in a thinned range.** 190,000 records among 1.3 million rows, or 180,000 among 2.2 million, were refused for good with `too many keys`,
though a delete may take some 200,000. Finding each cost up to nine keys of the budget. This showed on the store alone; on a cluster, 188,000 among 1.5 million still fitted.
A delete is now excused up to 8 keys for each record that it finds (`records/write.rs`), so such a write may keep the executor for 2.5 million keys' worth.
`a_delete_takes_what_is_left_of_a_thinned_range` shows it.

**Held: no wrong answer.** `skipped_ranges_stay_true_through_saves_undone_tries_and_new_terms` compares counts with a model, through puts, deletes, sweeps, saves,
uncommitted batches, first tries that are undone, and new terms that lose a suffix. It passed 30 seeds of 400 steps, and fails if sealing does not note new rows.
