# Huge pages: one where it helps, and none where they hurt

**Problem.** The peak's p99 was 67 to 131 ms over ten minutes. We had put that down to
[a disk that stops at 1.4 to 1.55 GB/s](shared-disk.md), and to busy hosts. Then a run with no CPU
stolen and a prompt disk refused 146,000 requests, so something else was wrong. Unless it says otherwise, a figure
here is from one run on a 32-core VM that gives its free memory back to its host, of

    scripts/measure --wan --keepers-in-memory --detail --rates 60500 -- --load 100000 --mix overwrite=65,cas=2,read=33 --duration 40s

The allocator's variants need no commit: set `_RJEM_MALLOC_CONF` when running it.

## A fresh huge page took 20 ms

A profile cut into half seconds showed up to 3.5 cores clearing pages in the bad ones, and none in the good.
A ten-line program then touched new memory at 85 to 150 MB/s, and waited up to 68 ms for one huge page. The host
supplies each page on first use. Small pages were as slow in the end, but the first 7 GB of them came at 1.6 GB/s,
from scraps too small to be given back. [We had asked for huge pages](allocator.md), and so got the cold ones.

| the heap | cores | reads' p99 | a write took the disk | requests refused |
|---|--:|--:|--:|--:|
| huge pages, as it was; four runs | 16.5 to 17.9 | refusals | 0.38 to 0.81 ms | 67,000 to 179,000 |
| huge pages, never freed; two runs | 15.2, 17.2 | 519 ms, refusals | 0.39, 0.52 | 45,000 and 478,000 |
| small pages; two runs of 30 s | 14.7, 15.1 | 29 ms | 0.81, 1.63 | 16,000 and 86,000, while the disk lagged |

## The disk's ceiling was the size of our pages

Small pages mended the reads and made the disk worse, which was the clue. Seven threads, each writing
directly and syncing, with nothing else running. MB/s, in twelve half seconds each:

| each write | from scattered 4 KiB pages | from one huge page |
|---|--:|--:|
| 192 KiB | 1,200 to 1,800 | 1,700 to 2,800 |
| 384 KiB | 1,450 to 2,300 | 2,200 to 3,800 |
| 768 KiB | 1,300 to 2,600 | 2,600 to 4,400 |

The left column is the ceiling that we had blamed on the device. Only 40% of the heap had ever had huge pages,
so whether a log's buffer did was luck. Since 4aaab06 each log writes from one huge page of its own, touched
when it opens. The acceptors have since written 2.0 GB/s beside a busy cluster.

## The heap never stopped growing

Every half minute or so the cluster still stalled for a second. A keeper's memory grew from 320 MiB to 1,200 in 80 s,
and a stall began wherever it met cold pages; waiting requests then took more of them. Three things were changed:

- **The index's cache** was filling with blocks of deleted trees, which nothing evicts until all 512 MiB are used. Now
  each tree has half, and takes it along (5034bcf). Memory levels off at 400 to 600 MiB. A store that never cleans uses only one half.
- **Freed memory is kept for five minutes**, not ten seconds. A run had 3.8 million page faults, 1.5 when it was kept for
  100 s, and 0.9 when for ever, which would never give back what one large read took.
- **Three spare files go round**, not one. A busy log freed a file at each low of its size and made one at each high,
  one to four times a second across the cluster. Now that is once in ten seconds or less.

None of the six runs at the peak that followed refused anything. Of two later ones of ten minutes, with p99 57 and 58 ms,
one refused for two seconds.

## What it did not do

On a VM that keeps its memory, the old and the new took turns for 20 s each: p99 90, 44 and 49 ms before, and
45 and 51 after. So there it shows **no gain beyond the noise**, and costs 0.3 cores. Ten minutes on that VM had p99 48 ms.
On twelve 8-core VMs at a third of the load, neither version was steadily ahead.

A folder in memory still needs cold pages while it first grows, and steps that began empty collapsed there.
No disk does that, so `scripts/measure --fill` now fills the log first. That also means that every step is fully cleaned.

## Trying eight things in one run

The host's speed moved by 40% within minutes: we once compared a binary with itself by mistake, and it won by that much.
So a scratch build switched eight variants on and off at random every 1.5 s, and each second's latency was fitted to them.
The change in writes' latency, over 200 s on a busy host, to within 1% for the median and 2.5% for p99:

| variant | median | p99 |
|---|--:|--:|
| acceptors do not sync the ledger at a trim (unsafe; to see what it costs) | -2% | 0% |
| nor sync when they change files (the same) | -1% | -1% |
| batches close at 1 MiB, not half | 0% | -3% |
| dealing in jobs of 2 MiB | +2% | +2% |
| standbys take their mail at once | +4% | +7% |
| clients' threads never pause | +3% | +4% |
| the five acceptors that no write waits for sync every 7 ms | -3% | -3% |
| no [scout](side-by-side.md) | -2% | -3% |

We had been about to move the first two onto a thread of their own, sure that they set p99. And the pauses
that we had thought [cost a millisecond](cpu.md) win it back on a busy machine. Nothing here was kept.

On a quiet host a write's 25 ms at the leader are 0.7 in the queue, 0.8 executing, 0.5 dealing and 21.9 until the fifth vote,
of which 20 are the network and 0.9 the disk. A write through a standby takes 1.6 ms more, or 3.8 from the other site.
