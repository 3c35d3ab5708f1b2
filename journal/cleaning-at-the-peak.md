# Cleaning at the peak

## The problem

Over ten minutes at 40,000 writes/s and 20,000 reads/s, 42d78ec did 35,615 writes/s and refused a
tenth, with its logs at their limit. It logged 1.9 bytes for each that clients wrote, and every slice
took a turn of the executor, and so a sync on every acceptor.

## How fast to clean

We tried four rules in a throwaway model with rows of one size, which agrees with the real store on the
old rule. Bytes logged per client byte once settled, and in the worst 10,000 writes, after a
bulk load. The last two columns have 100 MB more room than the first two.

| records | old: a threshold at 3/4 of the room | a ramp from 9/10 | the ramp | a forecast |
|---|---|---|---|---|
| 100,000, Zipf | 1.89, 2.3 | 1.73, 2.2 | 1.64, 2.1 | 1.63, 2.3 |
| 130,000, a hot few | 2.76, 7.5 | 2.48, 4.6 | 2.31, 4.3 | 2.30, 3.6 |
| 500,000, Zipf | 2.12, 4.6 | 1.90, 2.3 | 1.87, 2.3 | 1.86, 2.6 |
| 500,000, a hot few | 2.54, 7.4 | 2.25, 6.7 | 2.21, 5.7 | 2.21, 3.2 |

The fourth rule, a ramp that learns its pace from the last pass, was no better than the plain one.
The average is set by how full the log is kept, whatever the rule. The forecast (`store/forecast.rs`)
was chosen for the worst case: it halves the burst, and stayed at 94% of the room where the ramps
ran into the limit. A fuller log means that a few deletes drop the limit below it, so the ceiling that
clients are held to now follows the limit down only as cleaning proceeds.

Slices now queue (`store/sifter.rs`) and go along with clients' batches. That replaced the chores that
grew near the limit (42d78ec). Both changes are 93817f0.

## What it gave

    scripts/measure --wan --keepers-in-memory --detail --rates 60500 \
      -- --mix overwrite=65,cas=2,read=33 --warm-up 5s --duration 600s

On 32-core VMs, keepers in memory. The short runs began with `--load 100000 --warm-up 10s`. Each
group of rows is one VM, and the VMs differ by more than the commits do.

| commit | for | writes/s | p50 | p99 ms | reads' p99 | refused |
|---|--:|--:|--:|--:|--:|--:|
| 509f1ef, before | 25 s | 38,535 | 188 | - | 41 | 38,854 |
| 509f1ef, again | 25 s | 40,139 | 39 | 59 | 33 | 0 |
| 93817f0, before a rebase | 25 s | 40,145 | 39 | 66 | 37 | 0 |
| the same, acceptors in memory too | 20 s | 40,209 | 34 | 47 | 28 | 0 |
| | | | | | | |
| 1e9b6cb, busy host | 14 s | 40,192 | 76 | 245 | 127 | 3,278 |
| | | | | | | |
| **4c21cf6** | **600 s** | **40,073** | 48 | **132** | 46 | **0** |

So the rate now holds for ten minutes, with no election and no wrong answer, and **the aim of 50 ms is
missed**: 6 seconds of the 600 met it. The median second had p99 88 ms in the first minute and 56 to 65
in the last five, under the same load. Short runs do not show the change to lower p99. Offered
50,000 writes/s, it did 44,300 (with segments of 32 MiB).

Two later runs of ten minutes had p99 46 and 100 ms; `git show 2e486b3:docs/performance.md` has them.

**Cleaning adds 0.73 bytes for each byte saved** under this load. Over the ten minutes the acceptors
wrote 1,336 MB/s, or 0.58 each per byte saved. By that factor the leader sends 5.9 and not 3.4, which
is 15 Gbit/s: with cleaning, the peak does not fit a link of 10.

With everything on one disk, no delays and overwrites alone, 4c21cf6 had p99 19, 26 and 42 ms at
20,000, 25,000 and 30,000 writes/s, in steps of 7 s from empty. That flatters it. With all 100,000
records loaded first, 25,000 had p99 53 ms and wrote 1,970 MB/s (5cb8e50).

## Where the time goes

Temporary timers, at 5aed8f8. Median and p99 in ms:

| | acceptors on the disk | in memory |
|---|--:|--:|
| a command waits for its batch | 1.7, 9.3 | 1.6, 8.0 |
| a run of the executor | 2.3, 7.7 | 2.1, 6.4 |
| from proposal to commit (floor 20) | 27.7, 38.8 | 25.1, 31.8 |
| of that, an acceptor's queue and disk | 2.6, 14.7 | 0.4, 3.6 |
| a write, as the leader sees it | 34.7, 52.0 | 31.1, 44.7 |
| as its client does | 43.3, 67.0 | 36.6, 56.6 |

Chores and the executor each take about 0.7 of a core, and neither is the limit. The one disk is
busy 82 to 99% of the time, and was saturated in three of the four runs that refused writes as we watched it.
The rest is a few milliseconds at each stage of a machine with 21 of its 32 cores busy. A script that
writes the same bytes in the same rhythm had p99 1 ms on an idle VM; beside the cluster, 5; and 19 once it
also changed files and cut them as acceptors did.

That led to three small changes (5aed8f8, 1e9b6cb). None shows in p99 above the noise:

- A recycled file that is a little too long is padded, not cut. Discards fell from 45 a second to none.
- Acceptors' files differ in size, so that they change files at different times. On a shared disk
  they still hold one another up.
- A slice is dealt beside the clients' batch, and not after it in the same job.

The profile also showed the index's lanes starting with every table in memory: a lookup that lost its
core passed for one that waited for a disk. Now five must be slow. Cold keys were not measured again.

## What did not help

- Segments of 32 MiB cut the bytes by 5%, but left less slack under the bound, and p99 was 66 to 92.
- Batches every 1.5 ms saved 2 ms on the leader and lost 2 on the disk. Every 5 ms: p99 60, against 66.
- Telling jemalloc to keep all freed memory took huge pages from 40% to 90% of the heap, at the same CPU.
- We expected the disk's bandwidth to be the wall, at 1.7 GB/s. Alone it took 2.5 at p99 1.8 ms.
  (That misled us: [beside a busy cluster it is the wall](shared-disk.md).)

## The bound on the disk

The most that `du` showed, twice a second, with 130,000 records of which 100 are overwritten
(`--load 130000 --records 100 --mix overwrite=1`). The bounds are 2,031 and 677 MiB.

| | writes/s | keeper | acceptor |
|---|--:|--:|--:|
| 876bd6d | 8,000 | 2,029 | 624 |
| 4c21cf6 | 8,000 | 1,851 | 636 |
| 4c21cf6, loaded once more, which misleads the forecast | 30,000, some refused | 1,995 | 664 |

The ten-minute run reached 1,868 MiB of 1,907. So the slack then went from a twentieth to a
fourteenth, which the fuller log allows without single inserts causing cleaning. And spare files are
now reused newest first: taken in turn, a surplus never expired. With both, at bee8bde, the
first load reached 1,853 and 628 MiB, and ten minutes of the peak 1,789 and 604.

## What to try next

Fewer bytes. Standbys already hold the rows of a slice, and could be sent their places instead: that
is 42% of the feed. Keeping rewritten rows apart would save 14 to 21% of all bytes
([oldest-or-emptiest](oldest-or-emptiest.md)).
