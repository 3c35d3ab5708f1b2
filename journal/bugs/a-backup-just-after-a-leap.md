# No backup could begin 99 revisions after a recovery

**Who found it.** The author of [BK21's fix](a-backup-of-two-histories.md), by reading, and then on real processes.

**How it showed.** A recovered shard had taken just 99 writes. `backup` failed with "the source sent revision … where … was due".

**Cause.** A backup reads the last hundred revisions again for its landmark. A watch may begin at the end of the leap that `recover` made, but that revision has no change.

**Fix.** Above the least end of a leap, that reading first checks that the revision before its start is kept.

**Test.** `TestABackupBeginsNinetyNineRevisionsAfterARecovery`. **Cost.** One more read for each check of a landmark, in clusters that were restored or recovered.
