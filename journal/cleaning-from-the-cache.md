# Fewer reads and discards under a lasting load

## The problem

For each byte stored, an overloaded disk wrote 1.6, read 1.5 and discarded 0.5 to 0.85 (`scripts/disk`, at a8e91248, 200,000 records). So only a third of its work was clients'.

## Reads

| option | verdict |
|---|---|
| Read each survivor by itself | A request costs as much as 35 to 100 KB, and a third of the values survive. Reads now skip only gaps of 64 KiB or more. |
| Compact young files from a buffer in memory | On paper it copies more than it saves in reads. |
| Write everything through the page cache | A store of 2 TB would pay the CPU, gain nothing, and push its index out. |
| Read a source into the cache, and recycle it with its pages | Such reads get small pages. Synced writes over them took 130 µs for 200 KiB, against 65 over large pages and 60 direct. |
| **Write through the cache while compaction is due, if the folder fits in a quarter of the memory** | Built. Writes get large pages on a recent kernel. Imports stay direct. |

Reads fell from 1.5 to 1.9 bytes to 0.2 to 0.4, of which about 0.1 is the scrub. With only this switched off, the same build read 1.5 to 1.9 again.
The host took CPU during that run, so its gain in time is known only [with the other changes](cleaning-in-the-troughs.md#measured).

**It does nothing for a store that is larger than memory,** such as Larkspur's. That one has the troughs. It was measured only on Linux 7.3, whose ext4 uses large pages,
and on VMs whose memory had been touched. On an older kernel, expect twice the CPU for these writes.

Two things followed. A compaction's cached writes would all reach the device at its last sync, so each piece is written back at once, with `sync_file_range`.
And the scrub used to drop what it read from the cache, so it now reads directly.

## Discards

A file that is cut, freed or newly made costs the device about as much again as writing it.

- **A keeper at its ceiling freed the spare files that it was about to need,** and its writers waited for that. The ceiling kept two files aside for unfinished ones, and then counted spares on top.
  It now counts what is really there.
- **A third of all copying went into files too small to be recycled.** The choice now favours larger compactions. In a throwaway model of a store of 25 files, under Zipf:

  | a compaction's fixed cost, in files | copied for each byte | into files under half size |
  |---|--:|--:|
  | 1/16, as it was | 0.657 | 0.25 |
  | **1/4** | 0.678 | 0.03 |
  | 1 | 0.698 | 0.01 |

- **A recycled file is filled to its own length,** so no commit has to grow it. One that is too long for a compaction is cut 1 MiB at a time.

Together these took discards under overload from 0.5 to 0.85 down to 0.15 to 0.26. They were not counted one by one. Below overload, discards stayed near 0.2: we had expected them to vanish.
By a trace, half of what is left is the cut of each compaction's file. Filling that exactly would need a source that is half consumed, and a new rule for readers that race it. It was not built.
