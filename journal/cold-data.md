# Data that is not in memory

**Problem.** Larkspur's 2 TB will never be cached, but every benchmark so far fitted in memory. Even
so, one of three runs on "cold" records had refused 6% of its requests, and we did not know why.

**Method.** Ten nodes on an 8-core VM, with 2 to 2.5 GB of records on each keeper, chosen uniformly.
Another process held all but 3 GB of the memory, for the nodes and the page cache to share. The index's
cache was 4 MiB. Each figure is one run of 20 s. `scripts/measure --cold` now gets the same effect by
evicting the keepers' files twice a second.

| load | 47208fc | with f3e77c1 |
|---|---|---|
| 16,000 reads/s (131 MB/s) | the disk reads 275 MB/s; p99 25 ms | 156 to 196 MB/s; p99 20 ms |
| 1,000 whole patients/s (81 MB/s), and 2,000 writes/s | the disk reads 510 MB/s; writes' p99 60 ms | 100 MB/s; 39 ms |
| 6,000 writes/s, a third of them transactions that read a record | 4,335 done, median 1.3 s | all done, median 45 ms, p99 235 |
| 6,000 reads/s and 2,000 writes/s | writes' p99 45 ms | 67 ms, while the host stole 10 to 15% of the CPU |

The third row's later run went on into cleaning, which the earlier one never reached. On a 32-core VM with
`--cold`, whole patients took writes' p99 from 332 ms to between 36 and 80. But 9,000 such writes a second
were still too many in two runs of three, and the old refusals of plain cold reads did not recur in either version.

## Two causes

1. **The kernel read ahead.** A patient's records often lie side by side, and two neighbouring reads
   pass for the start of a scan. These VMs then fetch up to 8 MiB. Files are now opened with
   `POSIX_FADV_RANDOM`, and a reader of whole entries, such as cleaning, asks for what follows itself.
2. **The executor waited for one value after another.** A transaction that reads a record, a comparison
   of a value, and `prev_kv` each stopped every write for a disk read. We had noted this and thought it
   rare. Now `Records::prepare` announces all of a run's values with `POSIX_FADV_WILLNEED`, and a range
   does the same for its own.

Threads would have done for the second too, as they do for the index's lookups. Advice needs no
threads, holds no memory of ours, and cannot change an answer.

Only the branch that a transaction takes on success is announced. Most compare-and-swaps name a read
for the other, and nearly all of those reads would be wasted. So a transaction that fails on a cold
record still waits alone. A range inside a transaction has only its first key announced ahead of the run.

The executor has since [stopped waiting for values](cache.md#the-executor) altogether.
