# Storage

- [segment-format](../segment-format.md): log files that a torn write cannot spoil.
- [one-sync](../one-sync.md): a journal that commits headers and values together, and leaves no padding.
- [encrypted-disks](../encrypted-disks.md): where the cipher goes, why the index writes its own tables, and how a wrong key is told from rot.
- [file-systems](../file-systems.md): what a full disk refuses on ext4, XFS, btrfs and ZFS.
- [seal-once](../seal-once.md): one sealed form for commands, disks and fragments, and where the copies really are.
- [format-versions](../format-versions.md): telling a later format from damage.
- [direct-io](../direct-io.md): direct against buffered writes, and preallocation.
- [recycling-segments](../recycling-segments.md): reusing trimmed files instead of freeing them.
- [cold-storage-for-keepers](../cold-storage-for-keepers.md): a cold value is a wanted value, and a purge that reaches the bucket.
- [cold-storage](../cold-storage.md): an acceptor's older files in a bucket, and telling one that is away from one that has lost them.
- [keeper-index](../keeper-index.md): merge trees against a B-tree.
- [uncommitted-suffix](../uncommitted-suffix.md): syncing a batch before it commits, without writing it twice.
- [record-rows](../record-rows.md): how records and their history lie in the store.
- [whole-bundles](../whole-bundles.md): transactions of 32 MiB, and deletes that fit in no slot.
- [leases](../leases.md): a clock of served time in the log, and copies in other shards.
- [stale-rights](../stale-rights.md): what a keeper may say before it has heard of a revocation.
- [watch](../watch.md): where watchers get their events, so that writes pay nothing.
- [watches-share-their-work](../watches-share-their-work.md): an index of each batch, history that is read once, commits announced at once, and crowds at a lock.
- [value-separation](../value-separation.md): sending each record once, and compacting on every node by itself.
- [value-separation-measured](../value-separation-measured.md): its six targets against the running cluster, the size of a value, and which pacing still pays.
- [whole-batches](../whole-batches.md): the rival to that, built and measured, and what each design leaks.
- [cleaning](../cleaning.md): when to rewrite the log, and how fast.
- [cleaning-in-the-troughs](../cleaning-in-the-troughs.md): one rule for when and how fast to compact, and what one shared disk then carries.
- [cleaning-from-the-cache](../cleaning-from-the-cache.md): fewer reads and discards under a lasting load.
- [the-cost-of-cleaning](../the-cost-of-cleaning.md): cheap releases, shallow troughs, and why copying stays dear.
- [cleaning-is-bound-by-memory](../cleaning-is-bound-by-memory.md): why a format for moving runs, and other rules for choosing files, would gain little.
- [scans-instead-of-lookups](../scans-instead-of-lookups.md): a pass over headers, and the check after a start, without random reads.
- [whole-files](../whole-files.md): what makes the tail on a shared disk, and files that are never cut.
- [a-quicker-rebuild](../a-quicker-rebuild.md): writing a refill on four threads, and a census whose rounds do not grow.
- [oldest-or-emptiest](../oldest-or-emptiest.md): which part of the log to clean first.
- [head-start](../head-start.md): keeping trimmed log for a standby that starts over, in memory and not on disk.
- [size](../size.md): memory and restart time as the data grows.
- [index-at-size](../index-at-size.md): 250 million keys, merges in parts, and cold lookups.
- [larkspurs-size](../larkspurs-size.md): each target of size, repair and separate machines with its figure, and a recount that never ended.
- [counting-ranges](../counting-ranges.md): an exact count at any revision without a scan, the sweep's jumps, and RangeStream.
- [passes-over-headers](../passes-over-headers.md): judging old rows on several threads, and what holds a pass at each size.
- [old-data-and-golden-files](../old-data-and-golden-files.md): folders of an earlier release as fixtures, and pinning formats from their source.
- [a-standbys-quota](../a-standbys-quota.md): why a standby outran its cleaning, and waiting at the quota without a deadlock.
