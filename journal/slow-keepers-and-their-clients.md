# Slow keepers and their clients

All figures are single runs, with ten nodes and the load on four cores of a crowded machine. Only the ratios mean much.

## Moving clients

A keeper that [stalled](health-of-keepers.md) gave up the lead, and kept a third of all calls. Writes' p99 stayed at 165 to 900 ms.
etcd's Go client takes its ready connections in turn, and has no health check. So a keeper can only keep a connection from becoming ready, and that would shut out a client that knows no other keeper.

| how to tell the two kinds of client apart | why not |
|---|---|
| Not at all: hold every new connection for a second | A lone client waits that long for each call, and the others return every second. |
| Ask the other keepers whether they see that name and address | Several programs may share both. |
| See whether calls arrive the moment that a held connection opens | A busy client of three keepers looks the same. |
| Refuse every call | The refusal waits for the stall too. |
| **Refuse a few calls, and see whether they come back** | Chosen. A lone client is not sent GOAWAY, and pays 25 ms on six calls a minute. |

A refused stream would work for every gRPC library, but only once, and only up to 256 KiB. So other languages are left alone.

| fault, at 2,000 writes/s | writes' p99 before it | once clients have left | that is after about |
|---|--:|--:|--:|
| The leader stands still for 120 ms in every 140 | 46 to 55 | 45 to 55 | 3 s |
| For 600 ms in every second | 38 to 46 | 37 to 53 | 4 s |
| It runs for 10 ms in every 40 | 46 to 61 | 44 to 72 | 3.5 s |
| A standby runs for 5 ms in every 50 (1,200 writes/s) | 42 to 63 | 40 to 74 | 2.5 s |

Only the first case failed requests, 62, all before the clients had left. Reads take 23 to 28 ms instead of 6, since the slow keeper is still a witness.
Every 15 s a connection is let in and asked again, which exposes its calls for about one stall. The runs were too short to show that.

A wrong guess: any impaired standby should shed. With equal disks or links that were all full, the simulator then moved clients, since a standby that feeds or spreads is slower than the leader. For disks and links it must now be the only slow keeper.

## A leader at its limit

A leader that committed 32 MiB/s asked for no trial. That rule is gone. What keeps padding out of an overload of the CPU is now the cause itself: a disk is tried only if most uncommitted entries wait for it.

A capped disk still took 1.8 to 2.9 s to replace in the simulator, because a standby's sync lets writes commit, and probes pass the leader's backlog. Counting the wait of every entry made that 1.4 s, but started trials on equal disks, and `a_small_write_passes_the_large_ones_of_its_client_all_the_way` failed.
Only the wait of entries that have already committed counts now, which equal disks hardly have.

On real processes at 4,500 writes/s, a leader with half a disk gave way after 1.1 s. It had taken 11 s at 6,000. In `story::capacities`, 79 of 80 capped disks and links under 0.3 to 100 MB/s lost the lead within 3 s.
One link, at 57% of 12 MB/s, did not, and that was not traced. With all keepers capped alike, the lead stayed in 40 of 40, and no keeper was shedding at the end. The thousand seeds of equal machines ran for 400 s without a failure, but not to their end.

## The trials stay

The aim was one record of health in place of the probe, the trials and the bottleneck, at half the size. It was not reached: `ranking/` is as large as before.

- A standby sends acceptors almost nothing, so no real work shows its link. Without padding the only test is to move the lead, and the tests of equal machines allow no move.
- Its disk does take the same log. But by our arithmetic flow control keeps a capped leader's syncs at 15 to 30 ms, which is too near a sound disk on a busy machine.

The backup's choice, the hedge and the throttle keep their own measures too.

## Overload

"The server is stopping" was `bench`'s text for any GOAWAY, and `bench` went on using a connection that had had one. The GOAWAYs came from the keepalive: 612 in one flood of 10 s, all for a late ping.

We guessed that the ping's answer waited behind requests, so unread bytes and requests that keep arriving now excuse it. **No gain from that was shown.** A flood still got 274 GOAWAYs afterwards.
With three cores for the load and one for the nodes there were none, before or after. So the late side was probably the flooding client, which cannot be told from a stalled connection. GOAWAY fails no call of a client that follows it.

The aim of 90% of the best rate is missed when the nodes lack CPU: most of the flood's calls time out before they are read, as in [SL9](bugs/an-overload-without-cpu.md).

Another name's calls are not refused beside a flood, but miss the aim of twice their usual time. On two cores their medians went from 37 to 125 ms for writes, and from 8 to 71 for reads. The budget alone allows 50 ms beyond the quickest commit.

With a provider dead and a third acceptor's disk at half of 2,500 writes/s, 930 to 950 were saved. That disk was 87% busy, at 3,150 bytes a write and with no compaction. Nothing was changed for this case.
