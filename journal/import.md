# Importing with revisions

The only way up from an old data format was to put each record again: 500 a second, and every revision lost. Clients keep revisions, in watches and in
compare-and-swaps, so a copy that renumbers them is a wrong answer waiting to happen. `restore` has the same need. [The manual](../docs/importing.md) has the result.

## Through the log

| option | verdict |
|---|---|
| Write a keeper's folder offline, as `recover` does | Not built. It cannot follow a running source, and needs a whole copy on the administrator's machine. |
| Replay the history as ordinary transactions | Not built. It cannot begin at a compacted revision, and allows one revision for each round trip. |
| Commands whose rows bring their own numbers | Chosen. Failover, dealing, repair and cleaning need not know. |

Commands do not keep their order between a client and the executor, and one ordered command of 1.5 MiB for each 30 ms commit would be 6,000 records a second.
But only one key's versions need an order, since a version's row is named by its revision. So the client puts keys into lanes, and a separate step says up to which revision
the shard is whole. That step is also the place to resume from, and the limit of the sweep.

Every answer already begins by loading the counters' row. One more byte there closes the cluster, so ordinary requests pay no lookup, and stored rows are unchanged.

Three things assumed that versions arrive in order, and each would have given wrong answers: the counts of ranges, the sweep's read-ahead, and the watches' tail of the log.
All three now stand aside during a load. They were found by reading; the property test, written afterwards, catches each one's mutant, and the other ten in `loads.toml`.

## Reading an old source

- **Each page counts the rest of its range**, in etcd 3.4 and blindlog 0.1.0. Keys are therefore listed in ranges that end with the last page's common prefix, and values
  fetched by exact ranges. For 200,000 keys in pages of 100, a key is counted under 50 times instead of 1,000 (`listing.rs`'s test).
- **etcd gives a late watch 1,000 revisions for each pass over its history.** So several watches start 1,000 apart, and share a pass. A single watch was not timed against this.
- **A busy blindlog compacts all the time**, so its oldest revision is gone before a copy of it ends. Spooling changes would put records on the administrator's disk. Instead the
  copy compares the two lists of keys and fetches what differs, which also resumes an interrupted run with no cursor, and each attempt leaves out more history.
  0acf3d4 with 128 MiB of history and 1,200 writes a second took four attempts, one of which had to clear the target. The history began at revision 4,786 instead of 2,209.
- **An old source with shards** shows history only by partition, and cannot list partitions that are now empty. A history without them would answer past reads wrongly, so none is kept.
  Equal numbers of shards do not help, since the new cluster has another shard key.

## Switching over

A lull is not a stop, so quiet alone never opens the cluster once the source has been seen to change: the operator says so, and three quiet seconds confirm it.
Keys with leases stop the import by default, because a lock that never expires is silent until it matters.

## Speed

`scripts/import-speed`, with 120,000 records of 8 KiB, ten to a revision, into a cluster with the `larkspur` delays. Everything is in memory on a quiet 32-core VM. Records a second, in three runs:

| step | 64a7947c | with the check in parallel |
|---|---|---|
| Copying records from etcd 3.4.23 | 31,900; 35,000; 32,600 | 30,700; 34,300; 31,300 |
| Checking them | 12,200; 11,800; 11,600 | 57,200; 64,300; 54,100 |
| That whole command, with its three quiet seconds | 17.1; 17.0; 17.5 s | 9.9; 8.9; 9.7 s |
| Copying history from etcd | 15,500; 12,700; 11,600 | 10,500; 14,400; 10,700 |
| Copying history from blindlog | 16,200; 14,500; 13,900 | 16,900; 15,500; 17,300 |

The first check read one chunk of the target for each round trip. **History missed the aim of 20,000.** A wrong guess was that 1,000 revisions fit in 32 MiB: these took 80, so each span
was cut short, and they were read one at a time. The bound is now 128 MiB. That has not been timed on a quiet machine, and no gain is shown yet: on three crowded cores it was
6,300 against 9,600 before from blindlog, and 5,700 against 2,300 from etcd, whose own CPU time hardly differed. One more run there was cut off by its 70 s limit.

## Sources that were tried

etcd 3.4.16 (conda-forge's newest), 3.4.23 and 3.7.5 (built from its Go module); 391c1fb and 0acf3d4 with one shard, and with two into two and three. The largest import was 1 GB.

## Installing

`cargo install` ignores `.cargo/config.toml`, which held the allocator's settings. They are now an exported symbol, and a test reads them back from jemalloc. The Debian package takes
its unit from the bundles' template, so there is one to maintain. It was installed, run and purged in a private mount namespace.
`index_cache_bytes` is refused in new files, and still read in those of format 2, which may be committed in a log.

## A source that was put back

An independent check put the source back from a snapshot between two runs, and wrote it past the copied revision. The second run compared only the first
1,000 records, and opened the cluster with the undone value. It now also compares the source's last 100 revisions, and compares every record unless those agree.
