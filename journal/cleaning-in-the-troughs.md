# Cleaning in the troughs

## The problem

Compaction began only when the allowed garbage was used up, and ended as soon as it was not. So the room was always full, and a burst paid for
compaction from its first byte. On one disk, two seconds of 25,000 overwrites a second had p99 477 ms after a quiet spell, and as many inserts 63.

## What is a trough?

| option | verdict |
|---|---|
| A rate below a constant | 8 MB/s is idle for one disk and an overload for another. |
| The part of its time that the writer is busy | Group commit keeps it busy at any load, if a sync takes 2 ms. |
| A rate far below the copier's measured speed | In memory, 15,000 writes/s would count as quiet. The simulator's disks have no clock. |
| A flag from the leader | It needs a field in two messages, and says nothing of each node's disk. |
| **A rate below an eighth of this node's own peak** | Built (`values/load.rs`). The peak also gives a safe pace: the disk has carried it. |

The others were judged on paper. A restart forgets the peak, so under a steady light load a node uses no trough until it has seen one again.

## One rule

The compactor has three needs, on keepers and acceptors alike. They replace the keeper's `HeadStart`.

- **Spare.** In a trough it takes files that cost at most four bytes copied for each freed, until an eighth of the allowed garbage is left.
  That price is the bound on extra copying. A light load that lasts pays it for ever: between one and four bytes for each written, where it paid 0.5.
  The price [now falls as the load rises](the-cost-of-cleaning.md#light-load).
- **Due.** It frees 1.5 bytes for each that writers add. It used to run at full speed and then rest, on all ten nodes at once.
- **Urgent.** Halfway to where writers must wait, it runs at full speed. Their room is then handed out as the compaction goes on.
  Before, they took it at once and waited for the compaction's end.

An acceptor's writer no longer compacts while it waits. It does so only where there is no other thread, as in the simulator.

## Measured

`scripts/disk` on quiet 32-core VMs: ten nodes on one disk, 200,000 records of 8 KiB, Zipf, the `larkspur` delays. Times are the median and p99 in ms.

**The trough by itself.** 12 to 14 s at 200 writes/s, and then two seconds of each load. One run each.

| | a keeper after the quiet spell | overwrites | bytes written and read for each stored | as many inserts |
|---|--:|--:|--:|--:|
| ffe671d5, before; 25,000/s | 2,621 MiB | 146, 477 | 1.58 + 1.35 | 37, 63 |
| c448acc1; 25,000/s | 2,065 | 40, 61 | 1.14 + 0.07 | 37, 47 |
| As landed, on another VM; 20,000/s | 2,087 | 37, 50 | 1.12 + 0.10 | Only 9,700 saved |

The last cell is unexplained. No compaction ran, and the disk wrote only 430 MB/s. We suspect the host's disk, but did not show it.
The quiet spell's own p99 rose from 37 ms to 52 and 70, and its CPU from 1.4 cores to 1.9: ten nodes copy and free files on one disk.

**A lasting load,** together with [the cache](cleaning-from-the-cache.md). Three runs of 4 or 5 s each, in turn.

| offered | a8e91248 | as landed |
|--:|---|---|
| 10,000 | 35, 59; 39, 77; 40, 79 | 32, 51; 33, 51; 33, 70 |
| 15,000 | 48, 76; 54, 108; 57, 100 | 37, 104; 37, 78; 38, 140 |
| 20,000 | 18,100; 17,200; 16,100 saved | 43, 110; 43, 79; 17,100 saved |
| 30,000 | 17,300; 16,500; 16,000 saved | 26,100; 22,900; 26,300 saved |

**The aim of twice the rate is missed.** It saves 1.4 to 1.65 times as much, and neither build held 50 ms at 10,000. The tail at 15,000 is no better.
The disk alone took 1,430 to 2,010 MB/s into new files and 2,360 to 3,070 over old ones. At 26,000 the cluster writes 1,930, and twice a8e91248's rate would take 2,460.
25,000 inserts a second wrote 62% of what the disk alone took. The only run that offered more was the unexplained one.

**The peak,** over 700,000 records with the keepers in memory, in one run: nothing was refused in 25 s, where it used to save 23,000 to 38,000.
But its two parts had 51, 540 and 49, 83, so **50 ms is missed** there too. The acceptors wrote 1,170 MB/s and read 260. Ten minutes were not run.

Keeping step was not timed by itself: the host took a quarter of the CPU during that run. c448acc1 has the switch. Handing out room is shown only by a test.

## Not built

- **Headers** are still cleaned by clients' bytes alone. A pass crosses the WAN, so an early one costs traffic that providers charge for. Records under 1 KiB gain nothing from a trough.
- **Filing fresh values by their expected life.** A model gives 1.30 bytes written for 1.46 under Zipf, and nothing under uniform keys. Acceptors would need a hint with each
  fragment, which tells a provider how old the value is that it replaces. A commit would also sync two files of values. Survivors already have files of their own.

## Two earlier targets, checked again

An acceptor grew by 1.13 to 1.14 times its third at 100 inserts a second, 1.10 to 1.12 at 300, and 1.09 to 1.12 at 1,000.

After an import of 100,000 records a keeper had 809 MiB. Ten seconds after 70% were deleted at random it had 528, although it was far below the floor of 2 GB.
Eight seconds after the rest were deleted it had 257, of which 128 were history. Five of those seconds are the life of a spare file.
