# A `--keep` under an hour kept deleted records for over an hour (TC9)

**Who found it.** An independent check of the operator's tools.

**How it showed.** With `--keep 3s`, a record was restored twelve runs and 24 s after its delete.

**Cause.** No new full copy began within an hour of the last, and only whole copies are pruned.

**Fix.** One begins once the last is older than `--keep`. A follower rests for at least 3 s between two.

**Test.** `TestADeletedRecordLeavesTheBackupAfterTwiceAShortKeep`. **Cost.** A short `--keep` copies all records that often.
