# The keeper's index: checkpoints in two merge trees

## The problem

A keeper must find any of 500 million rows, take three row writes per Put, and be back within 10 s
of a kill. The segments already are a write-ahead log, so the index needs no journal, and must
never be durable ahead of them.

## What was tried

Recent writes live in memory, and reach the index as sorted checkpoints. That
leaves an engine two things to do: add a sorted run atomically, and read a frozen view. Two were
built behind the same trait. `fjall` was not measured: it is `lsm-tree` plus a journal.

`throughput --keys 4000000 --puts 1000000 --value-bytes 16` (an example then in `crates/storage/store`; 8 million
rows), one run each, on a 32-core VM with a load average between 40 and 125. Trust the byte
counts; the times are rough, and the B-tree's second half ran as the load fell.

| | `lsm-tree` 3.1 | `redb` 5 |
|---|---|---|
| executor, µs per insert | 12 | 18 |
| executor, µs per uniformly random overwrite | 50 | 32 |
| written to disk, 0.44 GB of log included | 1.7 GB | 5.5 GB |
| the index on disk | 0.27 GB | 1.4 GB |

The B-tree is in 7602d6d, "store: a B-tree index, to measure against the merge trees". It finds a
cold row sooner. It lost on bytes: it rewrites a page for each leaf that a checkpoint touches, which
tends to a page per key as the index grows, and its freed pages would keep deleted keys.

## What reading `lsm-tree` changed

- It syncs its manifest while holding the lock that reads and inserts take. So its memtable is not
  used, and a checkpoint reads its tables directly. Those calls are public but undocumented, hence
  the exact version in `Cargo.toml`.
- It writes a checksum of the manifest and never checks it. We do.
- Erasing deleted keys takes a full merge, which shuts out all other merges while it runs. So there
  are two trees, and only the one that takes no writes is merged whole (`index/lsm.rs`).

## What failed

The young tree dropped tombstones at its lowest level, and rows of the old tree came back to life.
The model test passed, because its trees were replaced before they were ever merged. Under a longer
load it showed as ever more rewriting while the live bytes stood still: 25, then 32 KB logged per
8 KB Put. Fixed in a27dfb7. The model test now checkpoints as often as it can; with the bug put
back, it fails, as does `a_delete_outlasts_the_merges_of_the_index`.

## Where it stood

On the same VM, at a load average near 90. Times are µs per Put.

| load | executor | applier | chores | peak memory | opening again |
|---|---|---|---|---|---|
| 200,000 inserts of 8 KB (d5bf635, folder in memory) | 7.2 | 3.4 | none | 0.26 GB | |
| then 600,000 uniform overwrites, with cleaning | 26 | 8.7 | 17 | 0.50 GB | 0.4 s |
| 20 million inserts of 16 bytes (f6aa72f, on disk) | 15 | 5.6 | none | 1.24 GB | |
| then 2 million uniform overwrites | 50 | 10 | none | 1.25 GB | 0.11 s |

The 40 million rows made an index of 1.4 GB, and took 0.1 GB of memory once opened. Opening was
timed with a warm page cache, and depends mostly on how much is left to replay; the longest seen
was 1.7 s. Extrapolated to 500 million rows: an index of 18 GB, and about 1 GB of filters in memory
for each of the two trees, which a start must read.

Uniform overwrites miss the aim of a few µs a row. Each looks in the index twice, for its key and
for the size of the row that it deletes, and those lookups are about half the executor's time.
[The executor's bottlenecks](executor-speed.md) goes on from here.
