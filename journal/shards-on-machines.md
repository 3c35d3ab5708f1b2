# From ten machines to eighty

Keepers had 8 cores and acceptors 2, in five zones with the `larkspur` round trips. The VMs talk
through a tunnel that uses their own cores.

## One shard, and what its links allow

Plain TCP carried 265 MB/s on one stream between two keepers, 420 on four, and 920 to 1,110 from one
keeper to eight peers. By that a leader could send for 33,000 writes/s. **That was the wrong
measure:** it also receives, and so do the others. Plain TCP, paced to the same traffic between the
same ten machines, kept up with 22,000 writes/s and reached 95% of 26,000. So the links allow about 24,000.

Inserts only, for ten seconds:

| streams to an acceptor, a standby | offered | done | p99 | standbys |
|---|--:|--:|--:|---|
| 8, 8 | 16,000 | 16,000 | 86 ms | kept up |
| 8, 8 | 22,000 | 22,000 | 448 ms | fed at 120 MB/s of the 180 needed |
| 2, 6 | 14,000 | 14,000 | 34 ms | kept up |
| 2, 6 | 18,000 | 18,000 | 43 ms | kept up |
| 2, 6 | 19,500 | 19,300 | 175 ms | kept up |
| 2, 6 | 19,500 | 17,400 | refusals | fell behind, with one acceptor |
| 2, 6 | 21,000 | 20,800 | 223 ms | fell behind |
| 4, 12 | 18,000 | 17,900 | 182 ms | kept up |

A crowded link shares itself out by connections, and a standby needs three times an acceptor's
bytes. Once the first standby falls behind it stops relaying, the leader feeds both, and the link is
more crowded still. So a keeper now gets three times the streams (2534f5e). That reaches 75% of what
the links allow within 50 ms, and 80% in one run of two, with a p99 far above it. More streams were worse.

With each keeper capped at 3.5 bytes for each byte saved, and each cloud acceptor at 0.35, for 8,000
writes/s, it did 8,000 twice (p99 125 and 284 ms, on links 98% full). Offered 9,000, it did 7,980.

## Congestion control is not the lever

All these VMs use BBR, which paces its packets, and can hold a connection to four of them for 200 ms. That looked like the cause of our rare pauses of that length.
So the nodes' sockets were switched to other rules, from outside, at 34d976a. The load was the peak's mix, with overwrites, in steps of 12 s from empty.
The log begins to be cleaned in the last step. Each figure is one run.

| | streams | p99 at 10,000 writes/s | writes/s done of about 16,000 |
|---|--:|--:|--:|
| BBR | 1 | 269, 41 | 6,000, 7,900 |
| Reno | 1 | 58, 51 | 11,500, 6,500 |
| CUBIC | 1 | 118 | 7,900 |
| BBR | 2 | 107, 283 | 9,400, 10,400 |
| Reno | 2 | 74, 70 | 15,300, 6,700 |
| CUBIC | 2 | not kept | 13,000 |

The first figures of each row seemed to show Reno far ahead, and the second ones took that back. The tunnel drops packets when it is full: 2.7% of the bytes were sent again
on the one connection between keepers that we looked at. On one machine Reno saved a quarter of a core and no latency. So blindlog leaves the choice to the system.

It does show that **inserts flatter these links**: the same kind of VMs carried 18,000 of them, and carry about 10,000 overwrites, or fewer with cleaning.

## Growth

Three shards to ten machines, the default mix, one stream to each peer. The ping is bare UDP between
keepers of one zone, during the run. The p99 is the worst client's.

| machines | offered writes/s | done | p50 | p99 | ping p50, p99 |
|--:|--:|--:|--:|--:|--:|
| 10 | 15,000 | 15,000 | 31 | 38 | |
| 10 | 15,000, beside 84 idle VMs | 15,000 | 43 | 122 | 9, 29 |
| 10 | 20,000 | 20,000 | 33 | 70 | |
| 10 | 22,000, other hosts | 21,600 | 90 | 815 | 27, 65 |
| 10 | 25,000, other hosts | 24,600 | 99 | 768 | 48, 91 |
| 10 | 25,000, two streams | 14,400 | 47 | refusals | |
| 20 | 24,000 | 24,000 | 54 | 131 | |
| 20 | 32,000 | 31,900 and 31,800 | 73, 68 | 322, 256 | 27, 84 |
| 20 | 38,000 | 37,500 | 84 | 431 | 34, 95 |
| 40 | 48,000 | 47,900 | 66 | 244 | |
| 40 | 64,000 | 63,400 and 62,300 | 105, 98 | 592, refusals | 29, 111 |
| 40 | 76,000 | 70,900 | 150 | refusals | 46, 163 |
| 80 | 8,000 | 8,000 | 29 | 40 | 2, 6 |
| 80 | 40,000 | 40,000 | 37 | 76 | 5, 13 |
| 80 | 48,000 | 48,000 | 39 | 108 | 6, 15 |
| 80 | 72,000 | 72,000 | 58 | 187 | |
| 80 | 96,000 | 95,300 | 81 | 586 | 19, 115 |
| 80 | 128,000 | 122,000 | 199 | refusals | 37, 205 |
| 80 | 144,000 | 128,300 | 454 | refusals | 59, 254 |

A keeper's process took at most about 3 of its 8 cores, and the tunnel and kernel 1.6 to 1.9 more.
The ping shows the queue to be in the network. It is packets, not bytes: in transactions of ten, the
80 machines took 206,000 records a second. With 24 keepers each forwarded request is a packet of its
own, and there is nothing to batch it with.

Two guesses that did not help, at 40,000 on 80 machines: batches of 8 ms in place of 3 (p99 206 ms),
and 8 shards in place of 24 (394 ms). Only a client that knew where to send would save those
packets, and stock clients do not.

## A scare

In two runs, left out above, some shards refused everything, and the one that was looked at said
that slot 0 "may have been acknowledged but has too few shares left". The script emptied all nodes
between runs, not quite at once, under one cluster id. The first ballot of the "new" cluster was 32:
a keeper of the last run had lived long enough to be heard. Seven emptied acceptors are past the
budget, so waiting was right.

## The summary of those runs

The load was `blindlog bench`'s default, with one read to two writes. Each row is one run. [Later runs](ten-machines.md#forty-machines) have their own entry.

### By size

Three shards for each ten machines, ten or twelve seconds from empty, so without cleaning. Use is
the mean for one machine at the most that was acknowledged.

| machines | writes/s, none refused | p99 there | most writes/s | of linear | keeper: cores, memory, in, out | acceptor: cores, memory, in |
|--:|--:|--:|--:|--:|---|---|
| 10 | 20,000 | 70 ms | 24,600 | | 2.7, 500 MB, 218, 339 MB/s | 0.3, 48 MB, 69 MB/s |
| 20 | 37,500 | 431 ms | 37,500, not pushed further | 76% | 2.2, 440 MB, 191, 280 MB/s | 0.3, 48 MB, 51 MB/s |
| 40 | 63,400 | 592 ms | 70,900 | 72% | 2.1, 540 MB, 165, 249 MB/s | 0.3, 51 MB, 49 MB/s |
| 80 | 95,300 | 586 ms | 128,300 | 65% | 2.1, 630 MB, 142, 217 MB/s | 0.2, 52 MB, 45 MB/s |

The aim was 75% of linear, and it is missed from 40 machines on. The tunnel pays by the packet, and
with more keepers, fewer forwarded requests share one. The same 80 machines took **206,000 records
a second** in transactions of ten, and 40 took 97,000.

### Larkspur's peak, on 80 machines that hold 105 GB

40,000 writes/s and 20,000 reads/s. The p99 is that of writes, for the worst client in each second.

| | writes/s | p99, most seconds | failed |
|---|--:|--:|---|
| All well | 40,000 | 51 to 60 ms | none |
| A leader's machine vanishes | 38,000 for a second | back after 2 s | 4,200, nearly all of unknown outcome |
| Then provider-a does too | 40,000 | 70 to 86 ms | none |
| Both come back | 40,000 | 200 ms for 3 s | 116 |

So the rate holds, and 50 ms is missed. After 100 s the keepers' 24 GB disks were full, and writes
to some shards were refused.

### Moving and rebuilding

- From 40 machines to 80, with 26 GB of records and 12,000 writes/s: 120 moves in 2 min 34 s. No
  request failed, and p99 was 78 ms.
- 12.8 million records, 105 GB, were loaded in 62 s and read back in 25 s, and again after all that
  follows.
- Under 20,000 writes/s, an emptied acceptor had its 7.7 GiB back in **35 s**, and an emptied keeper
  its 20 GiB in **100 s**. The other keepers' disks were still nearly full, and 4% of writes were refused.
