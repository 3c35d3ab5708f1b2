# The shared disk, and what else held the peak back

**Problem.** The same code held the peak's p99 at 46 ms in one run and 100 in the next, and we blamed
hosts that were short of CPU. That was only part of it. Unless it says otherwise, a figure here is from a
32-core VM whose EPYC has no AVX-512, with all 100,000 records loaded first, so that cleaning is at its full pace.

    scripts/measure --wan --keepers-in-memory --rates 60500 -- --load 100000 --mix overwrite=65,cas=2,read=33 --duration 8s

Variants were switches in a scratch build, and the losers are one-line changes, so they have no commit.

## The shared disk sets the tail

We began to record how long the device took for a write. The load is the same in every row, 1.4 GB/s
from seven acceptors, and the builds differ only in the switches below.

| a write took | runs | writes' median | p99 |
|---|--:|--:|--:|
| 0.34 to 0.47 ms | 10 | 34 to 42 ms | 44 to 60 ms |
| 0.5 to 1.0 | 14 | 36 to 54 | 52 to 183 |
| 1.2 to 2.6 | 9 | 48 to 122 | 109, to refusals |

It changes from one minute to the next, also while no CPU is stolen. Offered more, these disks
stopped at 1.4 to 1.55 GB/s, so the peak uses nine tenths of one or more. An idle machine had given 2.5, which
had persuaded us that bandwidth was not the wall. (That ceiling turned out to be [the size of our pages](pages.md).) On machines of their own, each acceptor writes
200 MB/s and has no such problem.

So only fewer bytes help, and 42% of them are cleaning's. For this load a model gives 1.77 bytes logged
for each saved in a log of 1.61 GB, and 1.63 in one of 1.76 GB, so we tried to win back slack:

| segments | the acceptors write | median and p99, in two runs each on one VM |
|---|--:|---|
| **64 MiB**, at 47208fc | 1,400 MB/s | 37, 53 and 46, 118 |
| 32 MiB | 1,335 | 39, 61 and 44, 72 |
| 16 MiB | 1,314 | 45, 78 and 48, 94 |

Each new file and each trim costs an acceptor several syncs, which take back what the bytes give. On a
struggling disk 32 MiB did look better, but it left a hot few over a cold many 6% under the disk bound,
where 64 MiB leaves 9%. The default stays. A log of 4 GB should work better. The one undisturbed run with it
had p99 44 ms on 15.3 cores instead of 17.7, which is too little to go by.

## What was changed

**The feed was a core's work.** One task encrypted and sent all of a standby's 570 MB/s, at 1.3 ns a byte.
We found out by accident: making links yield between writes, to let small messages through, cost just
enough that the standbys fell behind, and over half of the reads failed, in three runs of four. Now each connection of a link is written
by its own task, and keepers have three (6ce4944). At 50,000 writes/s offered, reads' p99 went from 73 to 45 ms.

**AES took 2.4 cores.** `aws-lc` uses vector AES only with AVX-512. `ring` has it without, but where both
work it did 5 to 6 GB/s against 9 to 15. So TLS picks by processor (acedac4). With both changes the peak took
17.7 to 18.0 cores instead of 18.7.

**The leader no longer sleeps between polls** (facd366). 300 µs looked like little, but a write takes four
polls, and a virtual CPU that has halted is slow to come back. It saved about a tenth of a core.

| a write on the disk took 0.34 to 0.45 ms | median | p99 | cores |
|---|--:|--:|--:|
| as it was | 36.9 | 51.1 | 18.3 |
| six threads for links | 36.1 | 47.8 | 18.4 |
| batches close at 512 KiB, dealt with their slice (6d3b292) | 35.0 | 44.3 | 18.2 |
| the leader polls every 100 µs | 34.0 | 46.3 | 18.0 |
| the last two together, and standbys poll twice as often | 34.0 | 43.8 | 18.5 |

Those are single runs. On 8-core VMs at 1,000 writes/s, no sleep at all took a millisecond or more off the
median in five pairs of seven. Smaller batches had [lost on the disk](cleaning-at-the-peak.md#what-did-not-help)
what they won on the leader; sending the slice in the same message keeps the number of syncs as it was.

**Keepers sync at most every 20 ms or 1 MiB** (4685034), since nobody waits for them. At 2,000 writes/s
the three scribes went from 0.25 cores to 0.13.

## What it costs other traffic

The first whole run of `scripts/performance` afterwards was far worse than before in its second half, and
we feared that we had tuned to the peak. So 47208fc and 5a0c532 took turns on sixteen 8-core VMs, four
for each load, three runs each. The ranges are of each VM's median.

| load | median, before and after | p99 | cores |
|---|---|---|---|
| 14,000 compare-and-swaps/s on hot keys | 24.7 to 25.0; 24.1 to 24.6 | 30 to 33; 29 to 32 | 3.1 to 3.3; 3.3 to 3.6 |
| 30,000 small transactions and deletes | 26.2 to 28.5; 26.0 to 28.7 | 32 to 43; 33 to 46 | 3.1 to 4.1; 3.5 to 4.4 |
| 24,000, three reads to a write | 25.5 to 26.7; 25.0 to 26.3 | 29 to 32; 29 to 33 | 3.5 to 4.3; 3.7 to 4.4 |
| 26,000 overwrites of 20,000 records | 27.5 to 29.1; 26.1 to 31.7 | 39 to 55; 40 to 65 | 4.4 to 4.7; 4.4 to 5.1 |

So there the changes buy half a millisecond for a fifth of a core. At full rate, on a 32-core VM, 47208fc and
086ea7d ran twice each, first while the host was very busy and then when it was calmer:

| load | busy: before; after | calmer: before; after |
|---|---|---|
| 40,000 compare-and-swaps/s: p99, cores | 57, 8.5; 94, 9.2 | 34, 7.6; 35, 9.3 |
| 60,000 small transactions and deletes: p99 | 103; 180 | 52; 74 |
| 100,000, three reads to a write | both refused many | writes' p99 129; 97 |
| 120,000 overwrites: done, and refusals' p99 | 43,100, 1.8 s; 38,400, 1.8 s | 67,300, 32 ms; 62,800, 35 ms |

The host explains most of the bad run, but **the new version is worse at small requests and under overload**,
by up to a tenth of the rate or 1.7 cores. We blamed the leader that never lets mail gather, and were mostly wrong: on a quiet
VM that cost 0.2 to 0.5 cores, and no latency. Small transactions were already worse at 4685034, with p99 51 to 67 ms
in five runs of six, against 37 and 42 before. They keep the executor busy, and two earlier changes could add to its
work: announcing values that are in memory anyway, and a scribe that merges the recent rows less often. Neither is confirmed.

## Not kept, or not built

- **Link-time optimisation** saved 3% at most of all CPU, and 8% of the clients' threads', for a first build over twice as long.
- **Eight threads for links**, or for the load: no change beyond the noise.
- **Sending standbys the places of cleaned rows**, not their bytes. By the profile it would save 0.7 of 17
  cores, and take the leader from 5.9 bytes sent to 5.2, still over 10 Gbit/s. But each standby would have
  to read those rows back from its disk, in the path of its reads. Not built.

## Where 17 cores go

At 40,000 overwrites/s, before these changes: keepers' links 4.7, of which sending 3.6; clients' calls 3.9;
acceptors 3.0; scribes 1.1; the index and appliers 0.8; and 0.7 each for dealing, for finding live rows,
and for the executor. Afterwards one run took 14.7. The 13 that we had
reported came from steps that began empty, and cleaned less. Ten cores would need cleaning to be free, or TLS and HTTP/2 of our own.
