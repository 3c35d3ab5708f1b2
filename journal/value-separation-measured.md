# Value separation, measured

[Value separation](value-separation.md) had six targets. This is what it does against each, with every run that was made.

Unless it says otherwise, a figure is one run on an idle 32-core VM, with the larkspur delays and all ten folders in memory, at 40,000 writes/s
and 20,000 reads/s of 8 KiB. The store is loaded, overwritten for two turns, measured for one, and read back. No run gave a wrong answer or lost a record.

    cargo build --release && scripts/steady-state --dir /dev/shm WORKLOAD

## Bytes on links and disks (targets 2 to 4)

At 01925b4, per byte saved. Where there are two figures, they are a keeper's and an acceptor's, each per byte of its own part.

| workload | live GB | leader sends to nodes | with its answers to clients | a cloud acceptor receives | disk writes | of that, copies | space, in live bytes | p99 ms |
|---|--:|--:|--:|--:|--:|--:|--:|--:|
| uniform, `--records 60000` | 0.5 | 3.45 | 3.63 | 0.346 | 1.17, 1.19 | 0.11, 0.12 | 3.6, 3.7 | 53 |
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

**The cost does not grow with the data.** From 0.5 to 8.6 GB the links' figures agree within 0.5%, and a request takes 290 to 317 µs of CPU.
The smallest store writes less only because the floor of 2 GB gives it four times its size.

**The leader meets 3.6 toward nodes, and misses by 1 to 3% with its answers.** Seven thirds and one backup make 3.33, and its third of the reads 0.17.
That leaves 0.10, and headers alone take 0.07 before any is rewritten: about 175 bytes a write, sent 3.33 times. Seals, addresses and TLS take another 0.04.
So only a new format of rows could close it. What the target was for does hold: 3.66 at the peak is 9.6 Gbit/s, before the headers of TCP and IP.

**The hot set misses 1.15.** A record gets about 13 writes as the window passes, and the last has to be copied out from among the others once. That is 0.075
whatever is chosen, and churn adds its inserts, 0.05. The other 0.08 to 0.09 are frames, headers, the padding of syncs and a keeper's index.
We tried other choices of file in a throwaway model of the compactor, which agrees with the cluster on the hot set, and is 0.05 lower elsewhere. Copies per byte saved:

| a file's gain is weighed by | uniform | Zipf | hot set | hot set, churn |
|---|--:|--:|--:|--:|
| **the root of its place from the end, as built** | 0.413 | 0.439 | 0.084 | 0.127 |
| the same, with 11% more room | 0.353 | 0.401 | 0.083 | 0.126 |
| nothing | 0.413 | 0.549 | 0.092 | 0.128 |
| the root of its age | 0.419 | 0.432 | 0.089 | 0.131 |
| the root of how slowly it has been emptying | 0.413 | 0.505 | 0.075 | 0.117 |

The last reaches the floor, would still give 1.16, and would put Zipf over its own target. So the choice stays.

## Memory and restarts (target 6)

    scripts/steady-state --dir /dev/shm --value-size 32 --tuning 'separate_value_bytes = 16' \
      --writes 2000 --turns 0 --seconds 3 --restarts --records 20000000 uniform

| a keeper with | 2 million values | 20 million | 250 million, **estimated** |
|---|--:|--:|--:|
| most memory while loading | 804 MiB | 1,066 MiB | 4.4 GiB |
| most memory after a restart | 347 MiB | 602 MiB | 3.8 GiB |
| serves again after | 0.4 s | 0.4 s | a few seconds |
| has counted its values after | 1.8 s | 15.9 s | 200 s |

The estimates of memory continue the straight line, which is cautious: part of that slope is a cache of 512 MiB filling up. Overwrites at the peak took up to
0.7 GiB more than loading did. A cold start must also read about 2 GB of filters, which was not measured. An acceptor was back in 0.2 s, and took at most 181 MiB.

**The count is slow.** It reads both rows of every record, at 0.4 µs each. A standby has normally finished long before it leads. But after all keepers have restarted,
a store of Larkspur's size serves for over three minutes before it can compact, or backfill an acceptor that has missed a trim.

## Pacing: the forecast stays, and giving way goes

A scratch build of 01925b4's parent switched each part off. *Giving way* is [holding cleaning back](giving-way.md) while the leader holds more writes than usual, with a wide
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
aside until the margin was gone, and then crossed the cold headers at its steepest pace. **Without it the rate stays steady while a pass crosses cold headers.**
It was removed in 46c490c, which also narrowed the margin and made the climb through it gentler.

We had expected to remove the forecast too. But without it Zipf rewrites 29% more, since the oldest headers are deader than the average and the log is kept
too empty. With small records those bytes cross the WAN, so it keeps its 60 lines.
