# The backup of a cluster that was put back from images mixed two histories (BK21)

**Who found it.** An independent check of the backups.

**How it showed.** A restore lacked 20 records, and had 20 that the cluster did not.

**Cause.** Only the log's id and the revision were checked, and both survive that.

**Fix.** The backup keeps the landmark that `import` uses, and checks it at each start and after each broken watch. That shows nothing once those revisions are compacted, so shards also count each backup's notes, and the count must not go back. A first fix had one count for all backups, which a second backup could make up.

**Test.** `TestAClusterThatWasPutBackFromImagesIsRefused`, `another_backup_changes_neither_the_count_nor_the_end_of_this_one`. **Cost.** Each run reads up to 200 revisions of each shard again, and an entry with changes grows by about 1 KB a shard. Notes are counted from `upgrade` on, in a row of 60 bytes for each backup.

## Images from after the last note

**How it showed.** The author of that fix showed it with a test. Images from between two notes, or from before `upgrade`, show only by the landmark. Once that was compacted the backup took a difference, and kept a
lost value for each key that had the same revision in both histories.

**Fix.** Such a cluster cannot be told from one that went on, so the backup no longer needs to. A revision is *proven* if the shard had it before it counted a note, and the landmark showed it afterwards.
A difference stores every later value again. A watch that resumes just at the compacted revision, and beyond the proven one, leads to a difference too. A shard counts no note that expects a higher count than it has,
since a retried note could otherwise make up the one that the images lack.

Counting a note for each entry was rejected: the cluster can be put back between a change and its note, and nothing is counted before `upgrade`.

**Tests.** `TestABackupKeepsNoValueOfALostHistoryThatIsCompactedAway`, and `another_backup_changes_neither_the_count_nor_the_end_of_this_one`. The first replaces an expected failure that demanded a refusal.

**Cost.** Under load a follower reads its landmark again every two seconds. A difference stores up to two seconds of values twice, and before `upgrade` all values.

## Just at the compacted revision

An independent check found that this fix made every run before `upgrade` take a difference, and give up times, while a shard stayed compacted at its last revision (TR1). Nothing is ever proven there.
So a backup whose notes are not counted goes on from such a revision, as it did (`TestACompactAtTheLastRevisionCostsAnOldClustersBackupNothing`). That let the histories mix again.

But a shard still shows the changes of the compacted revision itself, and the landmark's check began one later. It now includes them: `TestAnOldClusterIsNotTrustedJustAtItsCompactedRevision`.

## What is still open

A Compact leaves no trace of a delete, so the shard shows nothing of that revision if it has one. To distrust it then would be TR1 for each idle shard whose last write was a delete.
`TestAnOldClusterIsNotTrustedJustAtACompactedDelete` was expected to fail, until 0.4.0 [left protocol 12](../leaving-protocol-12.md), under which no notes were counted.
