# The backup of a cluster that was put back from images mixed two histories (BK21)

**Who found it.** An independent check of the backups.

**How it showed.** A restore lacked 20 records, and had 20 that the cluster did not.

**Cause.** Only the log's id and the revision were checked, and both survive that.

**Fix.** The backup keeps the landmark that `import` uses, and checks it at each start and after each broken watch. That shows nothing once those revisions are compacted, so shards also count the notes that backups send, and the count must not go back.

**Test.** `TestAClusterThatWasPutBackFromImagesIsRefused`. **Cost.** Each run reads up to 200 revisions of each shard again, and an entry with changes grows by about 1 KB a shard. Notes are counted from `upgrade` on.
