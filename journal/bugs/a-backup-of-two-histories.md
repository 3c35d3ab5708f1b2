# The backup of a cluster that was put back from images mixed two histories (BK21)

**Who found it.** An independent check of the backups.

**How it showed.** A restore lacked 20 records, and had 20 that the cluster did not.

**Cause.** Only the log's id and the revision were checked, and both survive that.

**Fix.** The backup keeps the landmark that `import` uses, and checks it at each start and after each broken watch. That shows nothing once those revisions are compacted, so shards also count each backup's notes, and the count must not go back. A first fix had one count for all backups, which a second backup could make up.

**Test.** `TestAClusterThatWasPutBackFromImagesIsRefused`, `another_backup_changes_neither_the_count_nor_the_end_of_this_one`. **Cost.** Each run reads up to 200 revisions of each shard again, and an entry with changes grows by about 1 KB a shard. Notes are counted from `upgrade` on, in a row of 60 bytes for each backup.
Images from the two seconds between a follower's notes show only by the landmark, so not once that is compacted.
That is still open: `TestImagesAreNoticedThoughNoNoteWasCountedAndTheHistoryIsCompacted` is expected to fail.
