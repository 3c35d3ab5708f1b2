# The cost of cleaning

## The problem

The keepers' maintainer and compactor and the acceptors' collector took 51 µs of CPU for each write, on all nodes together. The budget is 22. At 2,000 writes a second they took 165.

All figures are µs a write, with ten nodes in memory on eight cores **of a crowded machine**: 8 KiB, Zipf, 100,000 records, the `larkspur` delays.

| at 13,000 writes/s, by `perf` | before | after | what it is |
|---|--:|--:|---|
| Releases | 14.5 | 5 | Each node hears of every live value 16 times a turn, so a write costs 160 comparisons with a table |
| Copying, in the kernel | 15 | 15 | About 30 KB from cold pages to cold pages, read in runs of two or three frames |
| Copying, our own part | 9 | 7 | Checksums, two MACs for each frame, and a copy between buffers |
| The memtable's large merges | 7 | 6 | |
| The rest of the maintainer | 6 | 5 | Following headers, the list of live values, the scrub |

Three runs of each build in turn:

| | collector | maintainer | compactor | together | the index's saving, besides |
|---|---|---|---|---|---|
| 13,000/s, before | 22; 23; 23 | 17; 17; 20 | 10; 11; 11 | 49; 51; 54 | 5; 5; 5 |
| After | 16; 16; 15 | 13; 13; 12 | 10; 11; 10 | **39; 40; 37** | 4; 4; 3 |
| 2,000/s, before | 70; 74; 73 | 39; 39; 38 | 53; 55; 53 | 162; 168; 164 | |
| After | 16; 12; 17 | 29; 31; 34 | 9; 8; 9 | **54; 51; 60** | |

**The budget is missed.** On a load that we did not tune on, 9,000 writes a second over 200,000 records, one run each gave 56 and 44.

## Each change

One run each, unless the table above shows it.

| change | its own gain |
|---|---|
| Memory keeps a CRC of each block of a table, so a release checks no MAC. It decodes only living cells, and finds them a word of bits at a time. The keeper's list drops an address without encoding its block again | 11 µs |
| A survivor keeps its checksum, and no atomic change follows each copy | Under 1. It shows in the profile, but not in the threads' totals |
| One merge of sorted layers for the memtable, the index and scans, with one comparison for each key of a run. A run's hash table is filled in a loop of its own | 1 on the maintainer, and 1 in the index's merges |
| No tombstone is saved for a row that came and went between two checkpoints | 1. **Only with a short history,** as in `blindlog dev`: with the default of 4 GiB a version outlives its checkpoint |
| A merge of the index decodes one block at a time, and not 64 | A tenth of its CPU in a pass over headers |
| A shallow trough copies less | About 100 at 2,000/s. See below |
| An idle collector wakes 10 times a second, and not 40 | Not measured alone |

## Light load

We expected wake-ups, and found copying. 2,000 writes/s is under an eighth of the peak that the nodes had seen, so it counted as a [trough](cleaning-in-the-troughs.md).
They kept their garbage at an eighth of what is allowed, and paid up to four bytes for each written, for ever.

The price is now the peak divided by 16 times the rate, from one to four. So a lasting trough copies at most a sixteenth of the peak, or as much as is written.
Below a sixty-fourth of the peak nothing changes. **The cost is a smaller head start for a burst that follows a moderate load.** We did not time such a burst on a disk.

## What stands in the way

Copying is 22 of the 38 that are left, and two thirds of that is the kernel waiting for memory.

| option | verdict |
|---|---|
| Move runs of frames without looking at them | A frame's MAC covers its file and offset, so each needs a new header. And a run has two or three frames, since most are dead |
| Skip the check of a survivor's checksum | About 1 µs. A bad read would become a bad copy, and its source would be deleted. Not built |
| Read into the writer's buffer | About 1 µs, and only for cached files, since direct reads need whole blocks. Not built |
| Map the source | One copy less, perhaps 4 µs. A bad sector would kill the process. Not built |
| Copy fewer bytes | The only large gain. 0.7 bytes for each written follow from `log_to_live_ratio`, and from a store of only 25 files |
| Tell nodes what died, and not what lives | Up to 5 µs, but a new message, and a lost one would have to be made good |
