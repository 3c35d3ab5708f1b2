# Cleaning and writing values wait for memory

## The problem

At 40,000 writes a second, a write cost 47 µs in cleaning and the index, 19 in keepers' flushers and 16 in acceptors' writers. The budgets are 22, 9 and about 8.
The plan was a new format, in which a frame is not bound to its offset, so that [cleaning could move runs of frames](the-cost-of-cleaning.md#what-stands-in-the-way).

**All three budgets are missed, and the format was not changed.** All figures are from a **crowded machine**, where one build's CPU varied by a quarter between runs.

## Where the time goes

`perf` at f7337536: ten nodes in memory on eight cores, 13,000 writes/s of 8 KiB, Zipf, 100,000 records. A write stores 44 KB on all nodes, and cleaning copies 31.7 KB.

| µs a write | cleaning and the index | flushers | writers |
|---|--:|--:|--:|
| The kernel, nearly all of it copying and finding pages | 17 | 8.7 | 7.2 |
| Checksums, whose first pass fetches the bytes from memory | 1.2 | 3.1 | 2.8 |
| The copy into the writer's buffer | 1.7 | 2.2 | 3.1 |
| Frames' MACs | 1.0 | 0.3 | 0.7 |
| Releases | 5 | | |
| The memtable's large merges | 5.5 | | |
| The index's checkpoints | 3.6 | | |
| The rest, with no function above 0.5. Much of it is for each slot, and is less at the peak | 11 | 5.5 | 5.9 |
| All | 46 | 19.8 | 19.7 |

Page faults, zeroing, and making and removing files are under 0.3 together: files are recycled.

## Moving runs of frames

[A small program](attempts/moving-runs.c) copies runs of about two frames between cold files in memory, and checks nothing. µs for each KB, two runs each:

| | frames of 2.8 KB | of 8.3 KB |
|---|--:|--:|
| Read, copy to a buffer, write: as it was | 0.71; 0.60 | 0.63; 0.49 |
| Read, and write from the same memory | 0.57; 0.59 | 0.51; 0.46 |
| `copy_file_range` for each run | 0.64; 0.59 | 0.42; 0.41 |
| Map the source, and gather from it | 0.61; 0.61 | 0.51; 0.59 |
| The same, with all pages mapped ahead | 0.51; 0.53 | 0.49; 0.51 |

We had expected one copy to cost half of two. It does not: the cost is fetching the source and the target from memory, and the copy between them is nearly free.
So the kernel's own move takes about 15 µs a write, against 17. With the MACs and checksums, a new format would save about 4 of 46.
It would give up the check of each survivor before its source is deleted, and do nothing for direct I/O. Not built.

## Copying less

[A model](attempts/choosing-victims.rs) of the choice of files agrees with the cluster, which copies 0.72 bytes for each written. It tried 36 rules on seven loads.

| copied, and cut or newly made, for each byte written | 100,000 records | 700,000 |
|---|--:|--:|
| Today's rule | 0.70, 0.04 | 0.52, 0.01 |
| By true age, and not by position, at best | 0.72, 0.06 | 0.52, 0.02 |
| Less charge for a cut | 0.66, 0.19 | 0.50, 0.07 |
| No charge | 0.60, 0.59 | 0.49, 0.29 |

A node knows only a value's age. With files of any size, the best schedule of ages gives about 0.5 in the smaller store's room. So the rule is within a sixth of the best that whole files allow,
and that sixth costs [discards, which make the tail on a disk](whole-files.md). It stays. What is left is room: two thirds of the live bytes as garbage, and not half, would copy a sixth less.

## What was changed

| change | its own gain |
|---|---|
| A slot's frames, and a compaction's, go to a cached file from where they lie, in one gathering write | 0 to 8% of writing fragments and 5 to 10% of writing whole values; 0 to 9% of copying. `values/examples/overwrites`, two pairs side by side for each size. In a cluster it was lost in the noise |
| The index's tables are written and merged without an allocation for each row | In a pass, checkpoints take about half the CPU, and merges 0.6 to 0.75. At the peak it did not show |
| Large runs of the memtable are merged by eights, and not by fours | A quarter of the maintainer in a pass. The largest merge at the peak has a quarter of the rows, by arithmetic |
| A release tries the next address first, and a MAC takes its context as words | Not measured alone |

The wait for memory moved from the copy to the checksum, which is why removing a pass gained so little. A second checksum, for the journal's record, remains. It reads from the cache, and costs about 1 µs.

## Bursts

We suspected that the keepers' ceiling stops writers at each compaction. With 2,500 writes a second of 128 KiB, which is the peak's bytes, the leader waited for cleaning for 7 ms in 14 s.
It waited 250 ms in a run that overloaded the cores. Standbys' and acceptors' waits were not measured, and nor was any higher rate. No pacing was changed.

## What might still pay

- **Writing new values into the holes of old files** would copy nothing, but gives up files that never change, which cold storage needs.
- **Telling nodes what died** would save most of the releases' 5 µs.
- On a file system with large pages, finding pages costs less. These runs had pages of 4 KiB.
