# A disk that slows after 14 GB, and the last timings

## The problem

[The last figures](the-targets-measured.md) were of a build from which three changes were then taken back. They left two questions. Was the new build worse than a8e91248 on a disk?
And why did both fail the peak over 700,000 records, on a disk that every probe called sound?

All runs are on quiet 32-core VMs, with the `larkspur` delays and the builds in turn. Cells list every run or their range, and times are in ms. No answer was wrong.
**Nothing in the program was changed.**

## The disk alone cannot carry the peak

We sampled the device beside the peak. Under both builds it fell to a third of its rate, even while the store was being loaded and nothing was discarded.
So we gave the probe more to write. `scripts/disk floor:SECONDS` writes 1,240 MB/s as seven acceptors do, first into new blocks and then over those. It frees nothing meanwhile.

| | p99 into new blocks | over old ones |
|---|--:|--:|
| `floor:8`, over 5 GB, six runs | 1.8 to 4.1 | 1.2 to 1.5 |
| `floor:44`, over 26 GB | 10,685; 9,389; 13,186 | 16,199; 15,320; 8,075 |

In each long run the device kept up for 11 s, or 14 GB, and then **took 460 to 590 MB/s**. It came back for some seconds between the passes.
That fits a host that acknowledges from a cache until too many different blocks are dirty. We cannot see the host, so that is a guess.

Seven acceptors keep 9 GB for 200,000 records, 14 for 400,000, and about 25 for 700,000. That fits which runs failed:

| the peak, acceptors on the disk | saved a second | failed | median, p99 | reads' p99 |
|---|--:|--:|--:|--:|
| Ten minutes over 200,000 records, 357269ab | 39,991 | none | 43, 82 | 51 |
| Ten minutes over 700,000, b2fa8a08, on another VM | 32,600 | 12.3% | 148, ∞ | 101 |

Each ran once. In the first (`scripts/disk --keepers-in-memory peak:40000:600`), 14 of the 600 seconds had p99 within 50. `scripts/performance` now runs the long probe too.

## Is the new build worse on a disk?

**Not while the disk keeps up,** but for its CPU and its reads' tail at the peak. `scripts/disk`, 5 to 7 s for each step. The short probe had p99 of 2 to 8.

| | a8e91248 | 357269ab |
|---|--:|--:|
| All ten on the disk, 5,000 writes/s: p99 | 66; 57; 58 | 81; 54; 55 |
| 10,000 | 59; 70; 80 | 41; 45; 76 |
| 20,000 | 492; failures; failures | 74; 65; 97 |
| The peak over 400,000 records, in two parts: median | 58 to 70 | 42 to 53 |
| p99 | 89, 123; 93, 89; 95, 107 | 95, 62; 80, 63; 104, 85 |
| Reads' p99 | 42 to 46 | **41 to 68** |
| Cores | 17.2 to 18.3 | **19.7 to 20.4** |
| Bytes written for each stored | 1.43 to 1.51 | **1.54 to 1.65** |
| Read | 1.32 to 1.39 | 0.18 to 0.32 |
| Discarded | 0.10 to 0.13 | 0.01 to 0.02 |

The [p99 of 94 to 192](whole-files.md#measured) at 5,000 did not come back. Whether it came from that VM or from the changes that were taken back is not known.

**On the slowed disk it saves up to 7% less.** Over 700,000 records for 50 s it saved 34.5, 34.5 and 32.2 thousand a second, and a8e91248 36.7, 36.9 and 32.3.
Its reads' p99 was 82, 68 and 426, against 48, 50 and 50; the host took CPU in the third. Such a disk charges for bytes written, and the new build writes a tenth more.
Cleaning ahead, the journal and filling files from a donor may each add some. We did not measure their parts, and there was no time to change one and test it well.

## The last build against a8e91248

`scripts/performance`, part by part with `--print`, made [the page](../docs/performance.md), whose rows in memory have since been [replaced](work-not-done.md#the-last-build-against-a8e91248). The ten minutes had a cluster of their own, which gave the peak a fourth short run.
**The host took CPU during b2fa8a08's second and third runs:** the VM's cores waited 364 and 83 s in all, and 1 and 11 in a8e91248's shorter runs. A run of 3 s can save more than was offered, from the warm-up's backlog.

| | a8e91248 | b2fa8a08 |
|---|--:|--:|
| In memory, 1,000 a second: median | 26; 26; 26 | 29; 29; 29 |
| µs a write | 3,500; 3,499; 3,440 | 3,315; 3,392; 3,251 |
| 40,000: median | 42; 41; 41 | 36; 37; 40 |
| p99 | 58; 56; 56 | 47; 49; 58 |
| µs a write | 357; 348; 343 | 361; 391; 402 |
| 60,000: p99 | 166; failures; 139 | 79; 85; 173 |
| The most saved, thousands | 59; 56.3; 59.5 | 70.4; 67.5; 59 |
| All ten on the disk, 10,000: p99 | 70; 56; 123 | 44; 380; 102 |
| 15,000 | 85; 912; 124 | 76; 245; 82 |
| Thousands saved of 20,000 | 18.5; 15.9; 12.6 | 19.8; 12.7; 19.9 |
| Of a burst of 40,000 | 10.1; 13.6; 14.6 | 28.5; 13.3; 11.7 |
| Of 40,000 inserts | 16.3; 38; 18 | 13.2; 17.7; 17.7 |

## The targets that are missed

Two are met. The busiest keeper sends 1.64 bytes for each saved, where a8e91248 sent 3.49 (one run of `scripts/cost`). A keeper took at most 2,040 MiB at the peak, and an acceptor 100.
Figures marked † are of [ac1c1b17](work-not-done.md#the-last-build-against-a8e91248). The others are of the builds above.

| target | figure | measured limit |
|---|---|---|
| The peak holds for ten minutes over 700,000 records | 32,600 saved, and 12% failed. Short runs missed with the Go client too. | **The disk:** alone, in that rhythm, its p99 was 13 to 22 s on that VM. Over 200,000 records p99 is 82 ms (73 to 79 for 8 s †) and the disk alone has 3: for that miss there is **none**. |
| The same with the leader on the disk | 24,600 to 33,200 saved | The same disk, with more to write. It was not probed at that rate. |
| 100,000 a second in memory, and twice a8e91248's most | 50,000 held in three runs of three, and 60,000 in none. The most is 1.15 to 1.2 times. † | **None that rules it out.** The program fills the cores. Moving the bytes alone would hold [an estimated 105,000 to 120,000](the-limit-of-one-machine.md#the-roofline). |
| No ordered stage over 70% busy | 64 to 66% at 50,000, and 71 to 75% at 60,000 † | **None** |
| Half the CPU at the peak, and a third at 1,000 | 1.0 to 1.2 times. At 1,000 it is 0.55, or 0.8 to 0.9 while it cleans ahead. † | **None.** AES, TCP and files alone take 63 to 74 µs, of 362 to 372 in memory. |
| A median of 28 ms at the peak | 47 to 48 over 200,000 records. In memory and without the reads, 35 to 36. † | **None.** The delays alone are 20 to 23 ms. |
| On one disk, twice the rate that a8e91248 holds | 10,000 held in one run of three, and by a8e91248 in none | **The disk, in part.** Ten nodes keep 15 GB, and a write takes 80 KB, so its slow rate allows 7,000. Its quick rate allows about 20,000. |
| Inserts at 80% of the disk alone | 580 to 770 MB/s | **The disk:** 1,470 to 1,880 for a second, and 460 to 590 after 14 GB. So it is missed by the first measure, and met by the second. |
| A burst costs no more than inserts | Met in one run of three | **None** is shown. The disk's spread hides any difference. |
| Six times the rate that etcd holds | 15,000 in one run, and none in two. etcd held 5,000 in two, and none in one. | **The disk:** 30,000 would need 2,400 MB/s. |
| Other traffic holds | FHIR sizes held in two runs of three, sizes up to 1 MiB in one, and the rest in none | For watchers, the disk, as at the peak. For 40,000 on one connection, [the clients alone](other-traffic.md#one-connection) miss too. **None** for the rest. |

The watchers' own cost cannot be read from these runs.

## Backups and imports

357269ab, with everything in memory: `scripts/backup-speed /dev/shm 150000`, and `scripts/import-speed` with 120,000 records.

| | three runs | aim |
|---|--:|---|
| A first copy of 1.2 GB, MB/s | 455; 491; 455 | 500: missed. The whole command takes 2.5 to 2.7 s, with its start. |
| Catching up on 2.6 GB | 477; 524; 477 | 500: met once |
| A restore of 1.2 GB | 396; 384; 372 | 500: missed. It was 223 to 241. The cluster saves at most 480 to 580 of overwrites. |
| Behind at 40,000 writes/s, at most | 1.3; 1.3; 1.3 s | 5: met |
| p99 of those writes before, with and after a backup | 42, 47, 46; 39, 45, 45; 47, 48, 45 | 10% more: missed against the run before in two, and met against the run after |
| Records a second from etcd 3.4.23 | 45,400; 47,400; 48,600 | 20,000: met |
| As history, from etcd | 21,200; 26,700; 22,500 | Met |
| As history, from blindlog | 35,800; 40,900; 37,000 | Met |

## Wrong guesses

- **We suspected discards and cleaning.** Plain appends slow this disk as much.
- **We took it for one bad VM.** All three that were given the large store or the long probe did it. The good ones had been given smaller stores.
- **We thought that a probe must last longer.** It must cover more blocks: ten minutes over 9 GB were carried.
