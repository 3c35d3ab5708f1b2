# Hundreds of nodes

## The problem

Holding 2 TB on machines with 25 GB of disk takes 110 shards: 330 keepers and 259 acceptors. Three things stood in the way.

- Every keeper kept three links to every other keeper, and one to every acceptor. With 0.3.0, an idle keeper took 0.07 cores among 3, and 0.21 among 36.
- Only 256 keepers were allowed. The limit came from `KeeperId`, which numbers the keepers of one shard and not those of the pool.
- A load on 128 machines went at the pace of its slowest shard, and then all its loaders gave up.

All figures below are from one crowded machine, with a load average of 60 to 220 on 32 cores.

## Whom a keeper speaks to

| option | why, or why not |
|---|---|
| Links only to the leader of a shard that is called, with redirects | A third of the links. But a frozen leader sends no redirect, and its link takes 1.5 s to break. Calls would go on into it long after the failover. Not built. |
| **Links to all three keepers of a shard that is called,** closed after 20 s without a call | The new leader says within 50 ms that it leads, as before. No message changed, so it works beside protocol 13. |
| News of the directory to random keepers | Nothing says that all are reached while a site is down. Not built. |
| **News along a ring:** the next five, three long steps, and the keepers of its own shards | It looks further along the ring until two are up. In a test with 330, news from one reaches all in six hops. |

Up to six keepers, every node is a neighbour of every keeper. So small clusters run the same code and have the same links as before.

Links were not all that grew with the cluster:

| what | now |
|---|---|
| Each keeper told every other the time, every 2 s | Only the shards whose keepers are all neighbours |
| A check of rights asked every shard at once | Its own at once, and four others 100 ms apart |
| Two chores polled for each shard, held or not | They wait until the shard is held |
| A keeper asked the acceptors of each shard whose leader it did not know. With links on demand, that would have been nearly all | One such shard every 4 s |
| A command asked every keeper for the configuration | Six at first, and twice as many every 250 ms |
| `status` began all its handshakes at once | 64 at a time |
| Finding a node by its name searched the list | A map |

| keepers | cores for each, idle | descriptors | MiB |
|--:|--:|--:|--:|
| 3, before | 0.037 | 151 | 45 |
| 3 | 0.042 | 135 | 43 |
| 36 | 0.044 | 161 | 53 |
| 72, with `--threads 1` | 0.029 | 144 | 58 |

Two runs of one build differ by as much as these rows do. The aim of 0.03 cores is not met. What is left is one shard's own heartbeats:
the keeper's thread, the links' threads and the timers each wake 200 to 400 times a second.

With 24 shards on 128 nodes, `status`, `apply`, `upgrade` (with nothing to raise), `audit` and `backup` each took 3 s at most.
With 589 nodes and only 6 shards, most of them holding none, the cluster served after 16 s. `status` took 2 s, `apply` 11 s, and `audit` and `backup` about 1 s.

**With 589 nodes and 110 shards it did not serve within a minute,** in two tries. The crowded machine gave each keeper 0.011 and 0.023 cores, which is less than it takes when idle, and links timed out.
So that size is untried. The nodes took 16 GB together, and no keeper over 66 MiB.

## Why loads gave up

The first guess was an unfair queue in the keeper. There were two causes, and both were in `bench`.

**A connection that was asked to make way was never replaced.** An overloaded keeper sends GOAWAY to a connection whose tables have grown.
`bench` waited for that connection to end, and a watch kept it open. Every request on it failed with "not sent", and a retry always took the same connection.
That was the read-back that hung. It now dials again at the first such failure.

**A request had six tries.** Each loader kept 32 MiB in flight, whatever the cluster did. Once the queue was about as long as the 10 s deadline, a large share of tries timed out.
A loader gave up when any one request had failed for a minute, and among thousands one always does. With 16 such loaders and a cluster on one core, all 16 gave up.
Now the window follows the latency, and a load gives up only when nothing has been answered for a minute. In the same trial none gave up, each saved 4,400 to 6,600 records in 85 s, and the disks took 3.8 GB where they had taken 1.1.
A keeper that lacks the CPU to refuse a flood still lets writes time out: see SL9 in the known issues.

## A slow shard, and the extra hop

Three shards were offered 4,500 writes a second through the keepers of two. The third's keepers were frozen for 95 ms of every 100.

| connections | saved, and median ms | with the slow shard |
|--:|---|---|
| 60 | 4,458; 22.5 | 3,818; 19.3 |
| 2 | 4,547; 18.8 | 3,573; 18.2 |

The two sound shards account for 3,000, and the rest were saved or refused. `bench` cannot tell latencies apart by shard, so the sound shards' p99 is not known.
All of a connection's writes share 15 MiB, so a connection that puts more than that into one slow shard still waits.

A write of 8 KiB cost all nodes 444, 462 and 577 µs at its shard's own keepers, and 556, 572 and 575 through another shard's. That is a quarter more between the best runs.
Half of those runs were overloaded, and on real machines each packet costs more. Nothing was done to the hop itself. `bench --shard` avoids it.

## What is left

- A keeper whose clients call every shard has a link to every keeper, and each link pings four times a second.
- Each keeper's `/metrics` asks every node. `/metrics/own` does not.
- A keeper that restarts calls every acceptor once, to check its life.
