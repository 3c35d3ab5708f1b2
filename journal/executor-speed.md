# The executor's and the applier's bottlenecks, one by one

One thread executes every write, and at 27 µs each it could not reach 40,000 a second.

Figures are µs of thread CPU time for each Put, from the `throughput` example in `crates/storage/records`:
120 commands a run, history at its limit, cleaning on, the folder in memory, and glibc told to keep
freed memory. The 32-core VM was shared, and the same run varies by 30%. Before is a0f0efe, after is
573f41f, run side by side.

| load | executor | its longest run, ms | applier | chores |
|---|---|---|---|---|
| 100,000 inserts of 8 KB | 8.4 → 6.0 | 2.7 → 3.2 | 2.0 → 0.6 | |
| then overwrites, Zipf 0.99 | 27 → 11 | 12 → 3.8 | 7.6 → 1.2 | 17 → 14 |
| or uniform | 28 → 14 | 13 → 5.9 | 7.4 → 1.2 | 14 → 14 |
| or Zipf, one command a run | 30 → 18 | 6.6 → 2.4 | 14 → 5.7 | 26 → 22 |
| ten hot keys | 9.4 → 6.1 | 4.0 → 3.0 | 2.0 → 0.8 | 3.9 → 3.8 |
| 4 million inserts of 16 bytes | 6.9 → 4.5 | 92 → 1.0 | 1.3 → 0.6 | |
| then uniform overwrites | 18 → 7.2 | 33 → 1.6 | 3.6 → 0.5 | |
| overwrites of 1 MiB | 212 → 244 | 7.2 → 2.2 | 154 → 10 | 834 → 548 |

## The trail

1. **Lookups only to count bytes.** The store asked the index for the size of every row that a batch
   replaced. Now a write may state it, and a record's rows carry the sizes that the next will need.
2. **Copying tree nodes.** Recent writes lay in a persistent B-tree, which copied a path for each
   row because snapshots share it. They are now a stack of sorted, hashed runs (`changes.rs`), and
   so are the batches in flight. The price is a search in each run for a scan: listing a patient's
   keys took 26 µs and takes 29 to 39.
3. **Three appliers read every body** to sum it. The leader now does, once, while copying it.
   These three (61d24c8) took the executor from 27 to 13.
4. **Long runs.** The last holder of a snapshot deleted the index's merged files; a thread of the
   index does that now. And a run with only a slice passed for idle, and swept 8,192 versions.
5. **Merging runs** stalled the applier for 5 ms, and with merges capped a scan had dozens of runs
   to search. The scribe now merges the large ones.
6. **Cleaning took turns with itself**: read a slice, execute it, read the next. These now overlap.
7. **Cold keys**, one disk read after another. A state machine now names the keys of a run first, and
   lookups that prove slow spread over threads. With an index cache of 1 MB and the kernel's cache
   emptied every 50 ms, 3 million keys took 7,500 overwrites a second without that, and 15,400 with.
8. **Filters that were not in memory.** In that test even inserts took over 100 µs. `lsm-tree`
   ignores the setting that pins filters for tables that it ingests, and read a whole filter for each
   lookup. We open those tables again, pinned (91b130e): under 5 µs.

## What failed

- Choosing the number of threads by the time of earlier lookups (ce64fb0) fed on itself: threads
  contend, so lookups slow, so more threads start. It added 24 µs to each Put of a warm store.
- Freeing tables on a detached thread made a file vanish while the index was being opened again,
  which passed for damage. Closing the index now waits for that thread.

## What is left

The aim was 5 µs, and it is met only with small inserts. A profile of the Zipf load is flat: about 2
for copying and summing 1.9 bodies, 2 for finding the key, 1.5 for the sweep, 1 for the open batch's
map, 1 for the second look at a slice, and the rest for the allocator and encoding. The counters' row
costs 0.3, so it was left alone. Chores, on a thread of their own, are the next limit, near 70,000
writes a second: 6 µs to read the log and 8 for lookups. Cold *values*, for `prev_kv` or a
comparison, are still read one at a time on the executor's thread.
