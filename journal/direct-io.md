# Direct writes, without preallocation

At the target load an acceptor syncs about 110 KB a thousand times a second, and under `dev` seven
of them share one disk and a budget of ten cores. Earlier figures for that disk were 2.4 GB/s with
direct I/O and 0.8 GB/s through the page cache, so we expected direct writes to win on throughput.

`cargo run --release -p segments --example writers -- FOLDER BYTES_PER_SYNC` runs seven logs that
append, sync and trim for four seconds. The variants are in 9cf786d, "segments: try buffered writes,
preallocation, O_DSYNC and closing inline", chosen by `BLINDLOG_TRY`. All ran on a 32-core VM, on
ext4 with `discard` and no journal, while other work used the same cores and disk. These are the two
quietest of four rounds, first / second:

| 110 KB a sync | MB/s | cores | p50 ms | p99 ms | max ms |
|---|---|---|---|---|---|
| direct | 681 / 722 | 0.92 / 0.88 | 1.03 / 0.95 | 3.0 / 3.5 | 21 / 11 |
| buffered | 647 / 794 | 1.82 / 1.50 | 1.03 / 0.85 | 4.5 / 2.8 | 24 / 32 |
| direct, `fallocate` first | 673 / 784 | 0.89 / 0.83 | 1.01 / 0.87 | 2.9 / 2.6 | 26 / 27 |
| direct, `O_DSYNC` for `fdatasync` | - / 758 | - / 0.86 | - / 0.90 | - / 4.0 | - / 19 |

| 1 MB a sync | MB/s | cores | p50 ms | p99 ms | max ms |
|---|---|---|---|---|---|
| direct | 1,616 / 1,430 | 0.68 / 0.59 | 3.8 / 4.4 | 16 / 15 | 37 / 30 |
| buffered | 1,836 / 1,862 | 1.75 / 1.52 | 3.1 / 3.2 | 18 / 20 | 47 / 45 |
| direct, `fallocate` first | 1,563 / 1,302 | 0.68 / 0.53 | 3.8 / 4.8 | 15 / 17 | 34 / 27 |
| direct, `O_DSYNC` for `fdatasync` | - / 1,259 | - / 0.57 | - / 4.9 | - / 18 | - / 41 |

In the other two rounds the load average rose to 97, and every variant fell anywhere between 139 and
1,366 MB/s in no steady order. Differences of a tenth mean nothing here.

**The guess was wrong.** Buffered writes were as fast, and faster at 1 MB. We keep direct writes
because they take half the CPU per byte, which is the scarcer thing; because shares that nobody will
read stay out of the page cache; and because a failed sync cannot leave pages that look written.
Where a file system refuses `O_DIRECT`, the same blocks are written through the cache. Preallocation
and `O_DSYNC` gained nothing that stood out of the noise, so neither is kept. A file system with a
journal may judge preallocation differently; we had none to try.

**Syncs cost more than bytes.** A sync takes 130 to 180 µs of CPU at 3 KB and at 110 KB alike, so
seven acceptors at 1,000 a second use a whole core. Larger batches are the remedy.

**Deleting a segment is slow; unlinking it is not.** Trimming a 64 MiB segment inline held the writer
for 12 ms at the median and 47 ms at worst (117 trims). The blocks are freed by the last close, so
the writer unlinks a file that it holds open and a thread closes it: 0.09 ms, and 3.1 ms at worst
(158 trims). The percentiles above did not show this, since one round in 600 trims a file; it took
timing the trims apart.

Moving to a new segment still costs two more syncs: 2.8 ms against 0.9 ms for that round (medians,
one writer), once in 64 MiB.
