# A place that was away for a moment spoilt the backup, or ended it (BK10, RV5)

**Who found it.** An independent check of the backups, and one of the code.

**How it showed.** After an unmount of 2 s the backup looked fresh, and lacked an entry. One 404 from a proxy ended `--follow`.

**Cause.** Writes went into the empty mount point. Only every fourth entry reread one object, and a miss there was final.

**Fix.** Each entry is stored between checks of the one before it and of its packs. Before a run reports freshness, it walks the entries that a restore needs, and compares their packs with a listing. A loss that shows twice begins a new full copy. Only another writer or another cluster ends a follower.

**Test.** `the_writer_notices_any_loss_that_a_restore_would`, `TestARunMakesUpForAnyObjectThatThePlaceHasLost`, `TestABackupBehindTheHistoryTakesADifferenceAndIsPruned`. **Cost.** Three more reads for each entry and one for each pack. Each run reads the entries since the last full copy, and a follower spends up to 1% of its time on that. Neither was timed on S3.
