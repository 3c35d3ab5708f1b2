# Value separation, measured

[Value separation](value-separation.md) had six targets. This is what it does against each.

| target | |
|---|---|
| 1. The peak for ten minutes | Met with all folders in memory. **Missed** with seven acceptors on one disk: 23,000 writes/s |
| 2. Bytes on links | Met toward nodes. **Missed** by 1 to 3% if the leader's answers to reads count |
| 3. Bytes on disks | Met for uniform and Zipf. **Missed** for the hot set: 1.17, and 1.22 with churn, against 1.15 |
| 4. No growth with the data | Met from 0.5 to 8.6 GB |
| 5. Catching up | Met in four cases of five. A standby was once sent 1.14 times what it missed, against 1.1 |
| 6. Memory and restarts | Met at 20 million values, and by estimate at 250 million. Counting those would take 200 s |

Unless it says otherwise, a figure is one run on an idle 32-core VM, with the larkspur delays and all ten folders in memory, at 40,000 writes/s
and 20,000 reads/s of 8 KiB. The store is loaded, overwritten for two turns, measured for one, and read back. No run gave a wrong answer or lost a record.

    cargo build --release && scripts/steady-state --dir /dev/shm WORKLOAD

## The peak for ten minutes (target 1)

At fd731b5, with `--seconds 600 --detail uniform`, over 5.7 GB.

| in memory | writes/s | refused | worst second | writes' p50, p99, p99.9 ms | reads/s, and p99 | cores |
|---|--:|--:|--:|--:|--:|--:|
| all folders | **40,000** | **0** | 39,197 | 35, **48.8**, 60 | 20,004; 39 | 18.4 |
| the keepers' (`--keepers-in-memory`) | 22,948 | 10.2 million | 2,902 | 441, and 785 for those answered | 20,008; 52 | 13.4 |

The first has little to spare: 79 of its 600 seconds had a p99 of their own above 50 ms, the worst 78. Its memory had been touched beforehand.
The second is what the target allowed, and it swung between spells at the full rate and spells at about 14,000. It had only 1.2 turns behind it. Neither had an election.

**The one disk is the limit, and it is reads that fill it.** In the second run it was busy 99% of the time, writing 690 MB/s and reading 770: a compactor reads its
sources nearly whole, the dead values too. At the peak that would be 1,200 and 1,340 MB/s. The disk alone, with seven processes for each kind of work:

| | writes MB/s | reads MB/s |
|---|--:|--:|
| `cargo run --release -p segments --example writers -- target 330000`, before and after that run | 2,070 to 2,540 | |
| on another VM, `dd bs=320k oflag=direct,dsync conv=notrunc` | 1,750; 1,820 | |
| `dd bs=1M iflag=direct` | | 2,550; 2,620 |
| both at once | 195; 181 | 2,580; 2,390 |

So the peak needs all of the 2.5 to 2.8 GB/s that the disk has, and beside busy readers synced writes get a tenth of their rate. Writes alone would fit twice over.
The cluster got only 1.5 GB/s out of it, so a compactor that read less, or more gently, might do better. It has since been made
[gentler](write-path.md#compaction-held-up-commits), which helps latency below saturation. It reads no less.
On a disk of its own an acceptor would write 170 MB/s and read 190.

## Bytes on links and disks (targets 2 to 4)

At 01925b4, but for the run of ten minutes, and per byte saved. Where there are two figures, they are a keeper's and an acceptor's, each per byte of its own part.

| workload | live GB | leader sends to nodes | with its answers to clients | a cloud acceptor receives | disk writes | of that, copies | space, in live bytes | p99 ms |
|---|--:|--:|--:|--:|--:|--:|--:|--:|
| uniform, `--records 60000` | 0.5 | 3.45 | 3.63 | 0.346 | 1.17, 1.19 | 0.11, 0.12 | 3.6, 3.7 | 53 |
| uniform, ten minutes | 5.7 | 3.47 | 3.64 | 0.348 | 1.57, 1.58 | 0.49, 0.51 | 1.93, 1.90 | 49 |
| uniform, `--records 1050000` | 8.6 | 3.47 | 3.64 | 0.347 | 1.55, 1.56 | 0.46, 0.48 | 1.90, 1.89 | 49 |
| uniform+churn | 7.3 | 3.50 | 3.69 | 0.347 | 1.52, 1.52 | 0.42, 0.45 | 1.88, 1.88 | 101 |
| zipf | 5.7 | 3.48 | 3.65 | 0.349 | 1.58, 1.59 | 0.50, 0.52 | 1.91, 1.90 | 48 |
| zipf+churn | 7.4 | 3.51 | 3.70 | 0.349 | 1.57, 1.58 | 0.48, 0.50 | 1.88, 1.89 | 45 |
| hot-set | 5.7 | 3.49 | 3.66 | 0.349 | **1.17, 1.17** | 0.08, 0.09 | 1.90, 1.90 | 45 |
| hot-set+churn | 7.4 | 3.51 | 3.71 | 0.349 | **1.22, 1.21** | 0.14, 0.14 | 1.88, 1.90 | 45 |
| target | | 3.6 | 3.6 | 0.37 | 1.6; hot set 1.15 | | 2 | 50 |
| before | 5.7 | 7.2 | | 0.72 | 2.2 | | | |

The Zipf run and the largest had only 1.8 and 1.9 turns behind them, since some writes of the warm-up were not acknowledged. They were the first to touch that
much of a fresh VM's memory, which may be why. None failed while it was measured. The worst second of uniform+churn had 35,525 writes; of any other, 38,955.

**The cost does not grow with the data.** From 0.5 to 8.6 GB the links' figures agree within 0.5%, and a request takes 290 to 315 µs of CPU.
The smallest store writes less only because the floor of 2 GB gives it four times its size.

**The leader meets 3.6 toward nodes, and misses by 1 to 3% with its answers.** Seven thirds and one backup make 3.33, and its third of the reads 0.17.
That leaves 0.10, and headers alone take 0.07 before any is rewritten: about 175 bytes a write, sent 3.33 times. Seals, addresses and TLS take another 0.04.
So only a new format of rows could close it. What the target was for does hold: 3.66 at the peak is 9.6 Gbit/s, before the headers of TCP and IP.

**The hot set misses 1.15.** A record gets about 13 writes as the window passes, and the last has to be copied out from among the others once. That is 0.075
whatever is chosen, and churn adds its inserts, 0.05. The other 0.08 to 0.09 are frames, headers, the padding of syncs and a keeper's index.
We tried other choices of file in a throwaway model of the compactor, which agrees with the cluster on the hot set, and is up to 0.1 lower elsewhere. Copies per byte saved:

| a file's gain is weighed by | uniform | Zipf | hot set | hot set, churn |
|---|--:|--:|--:|--:|
| **the root of its place from the end, as built** | 0.413 | 0.439 | 0.084 | 0.127 |
| the same, with 11% more room | 0.353 | 0.401 | 0.083 | 0.126 |
| nothing | 0.413 | 0.549 | 0.092 | 0.128 |
| the root of its age | 0.419 | 0.432 | 0.089 | 0.131 |
| the root of how slowly it has been emptying | 0.413 | 0.505 | 0.075 | 0.117 |

The last reaches the floor, would still give 1.16, and would put Zipf over its own target. So the choice stays.

## Catching up (target 5)

With `--absent acceptor-5 --absent standby`, each is stopped for a turn: 11.4 GB, or 35 s and not an hour. It comes back to an idle cluster. In MB:

| | its part of what it missed and still lives | its headers | was sent | less headers, for each byte | seconds |
|---|--:|--:|--:|--:|--:|
| acceptor, uniform | 1,697 | 140 | 1,820 | 0.99 | 26 |
| standby, uniform | 5,095 | 391 | 5,435 | 0.99 | 25 |
| acceptor, hot set | 494 | 124 | 613 | 0.99 | 9 |
| standby, hot set | 1,481 | 369 | 2,061 | **1.14** | 7 |
| standby, hot set, 1 GB at 12,000 writes/s, on a busy machine | 373 | 41 | 393 | 0.94 | |

The headers are measured by the size of the node's log afterwards, which includes a spare file, so the ratios are a little low. We did not find where the standby's extra
210 MB came from. That no standby starts over again and again under overload is a matter for the simulator and the fault tests, and was not measured here.

## Memory and restarts (target 6)

    scripts/steady-state --dir /dev/shm --value-size 32 --tuning 'separate_value_bytes = 16' \
      --writes 2000 --turns 0 --seconds 3 --restarts --records 20000000 uniform

| a keeper with | 2 million values | 20 million | 250 million, **estimated** |
|---|--:|--:|--:|
| most memory while loading | 804 MiB | 1,066 MiB | 4.4 GiB |
| most memory after a restart | 347 MiB | 602 MiB | 3.8 GiB |
| serves again after | 0.4 s | 0.4 s | a few seconds |
| has counted its values after | 1.8 s | 15.9 s | 200 s |

The estimates of memory continue the straight line, which is cautious: part of that slope is a cache of 512 MiB filling up. Load comes on top: with
700,000 records a keeper took up to 1.7 GiB at the peak, and 3.0 GiB in ten minutes of overload. A cold start must also read about 2 GB of filters, which was not measured. An acceptor was back in 0.2 s, and took at most 181 MiB.

**The count is slow.** It reads both rows of every record, at 0.4 µs each. A standby has normally finished long before it leads. But after all keepers have restarted,
a store of Larkspur's size serves for over three minutes before it can compact, or backfill an acceptor that has missed a trim.

## The size from which a body is a value

`separate_value_bytes` stays at 1 KiB. Each cell is what a cloud acceptor receives per byte saved, and what it writes per byte of its part.

| `--value-size fhir`, separated from | records that are then values | uniform | Zipf |
|---|--:|--:|--:|
| 128 | 96% | 0.401; 2.20 | |
| 256 | 86% | 0.410; 2.32 | 0.418; 2.21 |
| 512 | 67% | 0.383; 2.12 | 0.411; 2.15 |
| **1,024** | 43% | 0.395; 2.31 | 0.424; 2.20 |
| 2,048 | 21% | 0.406; 2.41 | 0.460; 2.34 |
| never | none | 0.501; 1.64 | |

| records of one size | in their headers | as values |
|---|--:|--:|
| 128, uniform | 1.06; 3.8 | 1.19; 13.3 |
| 256, uniform | 0.77; 2.7 | 0.71; 7.3 |
| 512, uniform | 0.59; 2.0 | 0.50; 3.9 |
| 512, Zipf | 0.85; 2.8 | 0.56; 3.7 |

    scripts/steady-state --dir /dev/shm --records 60000 --writes 5000 --reads 0 --value-size fhir --tuning separate_value_bytes=1024 \
      --tuning log_bytes_floor=1000000 --tuning segment_bytes=524288 --tuning history_bytes=70000 \
      --tuning 'batch_interval="24ms"' --tuning 'election_timeout="14s"' --tuning 'request_timeout="60s"' uniform

These ran six at a time on a busy machine, with under 0.1 GB live, and differences of 3% may be noise. The leader sends ten times what an acceptor receives.
At the peak over 0.3 GB of FHIR sizes, 1,024 and 256 could not be told apart: 0.402 and 0.409, p99 38 and 39 ms, 199 and 198 µs a request.

From 256 to 1,024 the links hardly care. 512 may save 3%, but would show providers the size and the death of half again as many records. A store of nothing but
small records is another matter: at 500 bytes in headers an acceptor receives up to 1.2 (see below), and a lower setting pays.

## Pacing: the forecast stays, and giving way goes

A scratch build from just before 46c490c switched each part off. *Giving way* is [holding cleaning back](giving-way.md) while the leader holds more writes than usual, with a wide
margin for that. Without the [forecast](cleaning-at-the-peak.md), garbage is taken to lie evenly. Each cell has writes' p99 in ms, and header bytes rewritten per byte saved.

| | 500 B, archive | 500 B, Zipf, bursts | 8 KiB, Zipf, bursts |
|---|---|---|---|
| as it was | **71,374 refused**, a second of 3,980; 2.20 | 49, 48; 1.91, 1.88 | 131; 0.008 |
| without giving way | 43, no second below 39,260; 2.25 | 52; 2.07 | |
| and without the forecast | 43, 39,423; 2.30 | 52; 2.67 | |
| and with a margin of an eighth of the room | 43, 39,599; 2.15 | 54, 54; 2.31, 2.33 | 132; 0.007 |

    small="--dir /dev/shm --value-size 500 --tuning history_bytes=8000000"
    scripts/steady-state $small --records 400000 --tuning log_bytes_floor=450000000 --turns 0.1 --seconds 30 archive
    scripts/steady-state $small --records 200000 --tuning log_bytes_floor=230000000 --writes 15000 --bursts 110000 --turns 0.4 --seconds 20 zipf
    scripts/steady-state --dir /dev/shm --records 100000 --writes 15000 --bursts 110000 --turns 1.2 --seconds 20 zipf

Giving way still bought 4 ms in bursts of small records. But over an archive it did harm. The load had just begun, which looks like a burst, so cleaning seems to have stood
aside until the margin was gone, and then crossed the cold headers at its steepest pace. Without it the rate stayed steady while a pass crossed cold headers.
It was removed in 46c490c, which also narrowed the margin and made the climb through it gentler.

That build then crossed the archive four times on a machine busy with other work. Twice no second fell below 39,400, and p99 was 40 ms. Once the last second fell to 32,000, with
reads as slow as writes. And at a load average of 90, **9,716 writes were refused**, in the same seconds as above, where the first pass ends. That pass rewrites up to 108 MB/s, twice as fast as
the later ones. So the rate is steady only while the leader has the CPU for it: if the pass falls behind, the log reaches its limit and clients wait.

We had expected to remove the forecast too. But without it Zipf rewrites 29% more, since the oldest headers are deader than the average and the log is kept
too empty. With small records those bytes cross the WAN, so it keeps its 60 lines.
