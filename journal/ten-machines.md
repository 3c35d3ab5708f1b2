# Ten machines, with links that grow

## The questions

One machine cannot answer these, since `dev --wan` delays messages above TCP, and a killed process keeps its page cache.

1. With real windows and queues, how much do ten machines save, against a8e91248 and against plain TCP? Which stripes and congestion control should links use?
2. Is anything refused when one provider loses 1% of its packets?
3. Do format v9 and its commit rule outlive power cuts and partitions, also during cleaning?
4. How near to linear are forty machines with shards?
5. What does a store of 250 million keys cost? Our own machine has no room for it, so that takes one VM.

Keepers had 8 cores, acceptors 2, and two generators 4 each, with the `larkspur` round trips. The network is a tunnel on the VMs' own cores, with packets of 60 KB, and other tenants took up to 60% of a VM's CPU.
Every answer was checked, and none was wrong. A step is 3 s of warming up and 8 s measured, of 8 KiB Zipf overwrites over 200,000 keys. The ping is from the keepers to the fifth acceptor, and `verify/wires` took it.

## Speed

a8e91248 and 4105a232 ran in turn, three times. Then we replaced the first keeper's VM and one acceptor's, which were starved, and ran them three times more. "Stolen" is the worst keeper's, in per cent.

| | offered | saved a second | median, ms | p99, ms | worst median ping | stolen |
|---|--:|---|---|---|---|---|
| a8e91248 | 12,000 | all but 54; all; all | 63; 50; 59 | 477; 176; 159 | 21; 21; 23 | 11; 21; 20 |
| | 16,000 | 13,200; 14,800; 11,000 | refusals | | 32; 25; 29 | 13; 23; 36 |
| | 22,000 | 14,300; 13,100; 12,500 | refusals | | 32; 25; 30 | 11; 22; 33 |
| 4105a232 | 12,000 | all | 43; 44; 100 | 67; 95; 578 | 22; 21; 26 | 19; 18; 33 |
| | 18,000 | all | 42; 40; 51 | 130; 60; 383 | 22; 21; 23 | 12; 10; 22 |
| | 24,000 | 14,300; 16,800; 20,000 | refusals | | 22; 24; 26 | 16; 23; 26 |
| | 30,000 | 15,300; 11,400; 20,200 | refusals | | 27; 32; 29 | 32; 34; 20 |
| Plain TCP | 30,000 | 100; 96; 100% | | | 24; 32; 23 | 25; 39; 26 |
| | 45,000 | 90; 86; 86% | | | 34; 34; 35 | 24; 25; 20 |
| **Second set** | | | | | | |
| a8e91248 | 13,000 | all | 78; 41; 37 | 435; 67; 55 | 22; 21; 20 | 12; 13; 6 |
| | 17,000 | 9,000; all; all but 164 | 1,031; 44; 43 | refusals; 186; 286 | 33; 22; 21 | 38; 10; 5 |
| 4105a232 | 10,000 | all | 44; 42; 40 | 112; 73; 97 | 22; 22; 21 | 30; 23; 15 |
| | 19,000 | all | 105; 37; 51 | 1,242; 78; 111 | 27; 22; 23 | 36; 6; 27 |
| | 22,000 | all | 50; 62; 57 | 486; 147; 690 | 22; 25; 27 | 22; 26; 35 |
| | 26,000 | 21,800; all; 21,100 | 182; 68; 292 | refusals; 213; refusals | 29; 24; 29 | 30; 22; 35 |
| Plain TCP | 40,000 | 99; 100; 98% | | | 23; 22; 25 | 13; 7; 23 |

**Both aims are missed.** The best rates of the first set are 1.35 times a8e91248's. The second gives 1.5, but in two of its runs a8e91248 was not pushed to its limit, so that proves nothing more. Either is about half of plain TCP.
At half the rate, the median is 20 ms above the ping, where the aim was 10.

The gain is from spreading values. Before that, this release saved what a8e91248 did, 8,000 to 12,500 against 9,500 to 12,800, since the limit was the link between two keepers. Growing links add little here, as no far link reaches 70 MB/s.

**Past saturation the rate still falls.** With the first rule for late pieces it fell from 22,000 to 12,500, as all keepers left everything to the leader. That rule was changed. Now a standby receives up to twice the bytes that are saved,
which suggests that it falls behind and is fed what it had been sent already. We did not run that down. In one run, the throttle for a lagging keeper took its rate from a span that held a burst's start, and kept writes at 9,700 where 19,800 had just been saved.

**With 1% loss each way to provider-b,** nothing was refused in 25 s at 10,000 writes/s, nor at 17,000. The medians were 40 and 42 ms, and p99 209 and 73.

**Request ids** on every write cost 3%: 361, 403 and 383 µs of CPU a write against 339, 375 and 398, in turn at 16,000 a second. An earlier build gave 3.5% at 6,000, and 5% for records of 32 bytes.

## Faults

This is 4105a232, at 3,000 requests a second. The first five rows are one run with [the tuning for cleaning](../docs/separate-machines.md#power-loss-during-garbage-collection), in which every node compacted in over half of the seconds. It had 198,008 acknowledged writes, and every record was read back from every keeper.
These VMs keep direct writes, so the run does not test their sync.

| fault | result |
|---|---|
| Site-a is cut off for 15 s | The usual latency 0.5 s after the heal |
| Site-b, or site-a, loses power | Every keeper saves writes 0.6 and 0.8 s after its start |
| All acceptors do | 1.4 s |
| All ten | 1.5 s |
| All ten, and two acceptors stay down | 2.0 s |
| The leader's link is capped at 50 Mbit/s | It is replaced after 2.1 s. The usual latency returned after 0.5 s, but **took 11 s in both runs** of a build just before. |
| The leader loses 10% of its packets, in that earlier build | It is replaced after 1.9 s, and the usual latency returns at once. |

Two builds from shortly before it met the same partition and five power cuts, with other pairs of acceptors staying down. They had 215,197 and 188,700 acknowledged writes,
lost none, and served again within 1.8 s. The first of them still counted as failed: we had left the providers' monitors on 127.0.0.1, so the check could not see them clean.

**A cap of 50 Mbit/s on the leader missed its promise in two runs of three.** The leader was always replaced within 2.1 s, and nothing failed from a second after the cap was lifted.

| build | the usual latency returned after | |
|---|---|---|
| 3a2db216 | 1.0 s | The capped keeper caught up in under a second. |
| Just before 4105a232 | **10.5 s** | That keeper's median stayed at 42 to 65 ms, against 29. |
| The same, to look at its sockets | **11.5 s** | It was back after 0.5 s, but the third keeper's median rose to 74 ms some seconds later. |
| 4105a232 | 0.5 s | Its usual latency was taken while VMs were starved, so it was easy to meet. |

Both slow keepers were on VMs that lost a third of their CPU in neighbouring runs, which may be all. But catching up now took 4 to 5 s, with no backlog in the sockets, and we do not know why.
A link that is dialled into a standing queue takes that for its path's round trip, and so may choose BBR on a path that is only full.

These VMs keep direct writes, and we did not repeat [the run with buffered I/O](power-loss.md#with-values). So these cuts do not test the sync of what is written directly. Keepers and acceptors lost power 0.6 s apart, in both orders, and no keeper was emptied.

## Forty machines

A build from just before 4105a232, with three shards for each ten machines and eight generators. The ten were among the forty. Before the second runs we replaced two starved keepers, and another was then starved.

| | most saved a second | worst median ping, of four keepers | stolen from the worst keeper |
|---|---|---|---|
| Ten machines | 17,400 | 27 ms | 18% |
| Forty | 46,100; 46,700 | 50; 47 | 61; 44 |
| Forty, a8e91248 | 48,900; 47,200 | 35; 53 | 22; 55 |
| Forty, plain TCP | 94% of 100,000, and 78% at the worst machine | 64 | 26 |

That is **67% of linear, against an aim of 85,** and no more than a8e91248. A write took 640 µs of CPU, where one log takes 300. Three calls in four reach a keeper that does not hold the shard, and cross one more link.
With twelve keepers one was always starved, and a fixed part of the keys is its own. In the first run leaders gave way nine times for a slow link, and writes were slowed sixteen times for a laggard.
Three shards on ten machines also saved less than one log does. Clients that know where each shard is would be the next step.
