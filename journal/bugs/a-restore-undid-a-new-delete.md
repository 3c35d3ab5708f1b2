# `restore --prefix` undid a delete that was made meanwhile (TI6, TL6, TR5)

**Who found it.** An independent check of the operator's tools.

**How it showed.** While the restore waited at its question, a client put an absent key and deleted it. The restore brought the old value back, and succeeded.

**Cause.** An absent key was guarded by `mod_revision = 0`, which holds again after a delete.

**Fix.** The comparison also names the revision at which the key was seen to be absent. It fails if the history has a later change of that key. A leader of 0.2.0 passes over that field.

**Test.** `TestAWriteStopsARestoreOfItsKeyAndStays`.

## With a Compact (TL6)

**Who found it.** An independent check of that fix.

**How it showed.** The history was compacted past the client's delete, no trace of the key was left, and the restore went on.

**Fix.** The comparison fails once the history no longer reaches its revision. That alone would stop every restore that outlasts the history, so the restore also watches the deletes under its prefix,
and names the revision that it has heard of. If a Compact overtakes that, it catches up and tries again. If its watch is compacted too, it stops.

**Tests.** `a_delete_that_was_compacted_fails_a_restores_comparison`, `TestACompactNeitherHidesADeleteFromARestoreNorStopsIt`.

**Cost.** A watch in each shard, and 16 bytes for each key that is deleted under the prefix meanwhile.

## With frequent Compacts (TR5)

An independent check found that a client which compacts at the newest revision ten times a second overtook every try of a large transaction, so the restore stopped unfinished.
A transaction that keeps being overtaken is now halved, and the size doubles again after each success. Each part has the same comparisons. A watch that a Compact overtakes at its start is begun again. Test: `TestFrequentCompactsStopNoRestoreOfAPrefix`.

## What is still open

A shard's edits that fit in one transaction are promised to be atomic, so they are not split, and thousands of them can still be overtaken each time. `TestFrequentCompactsStopNoAtomicRestoreOfAPrefix` is expected to fail.

| rejected | why |
|---|---|
| Write first, and ask the watch afterwards | The deleted record would be back for a moment, or for good if the restore were killed. |
| Store the newest revision whose delete was swept | It changes the format, and helps only a shard without deletes. |
