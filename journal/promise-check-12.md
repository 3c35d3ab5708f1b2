# The twelfth check

An independent check of 0.4.0 at 5597492c, by a model that wrote none of its code. It held clients' records against [the promises](../verify/promises/PROMISES.md), on six cores of a crowded machine.
**It found no lost write and no wrong answer.** It found two stalls, which 0.3.0 (0d697c23) has too.

## What ran

| what | runs | answers |
|---|--:|---|
| Scenarios of `promise-check` | 42, and 3 controls | With the next row: 2,707,710 calls, of which 1,347,534 saved a write and 382,170 were refused or left in doubt |
| New scenarios on its checker, with 483 logged faults beside those of the scripts that they reuse | 51 | |
| `bench` at 10,000 to 20,000 requests a second, which overloaded it, with 42 faults and then a rebuild from five acceptors | 4 | 555,074 writes and 1,217,754 reads |

The new scenarios are [a patch](attempts/promise-check-12.patch), in which `-only n-stall-twin` shows the first finding. They covered:

- **Reads** at every keeper after each acknowledged write, through 17 kinds of cut, delay, pause and restart, replacements of keepers, and twins.
- **Site-b dead,** while acceptors fail and site-a's keepers lose their disks.
- **Cold storage** in folders: away, until writes were refused; objects lost, cut, changed or swapped; power cuts of the bucket's own disk; liars; moving it and turning it off; `rebalance`; 11 cancelled replacements. Each ended in a rebuild or in `recover`.
- **The rolling upgrade** with spread values, with steps back, wipes, and the leader crashing during `upgrade`.

## Findings

| finding | 0.4.0 | 0.3.0 |
|---|---|---|
| **A5: both standbys serve nothing after a twin leads.** Run `replace --old-is-dead` for a keeper that still runs, while no leader can be reached. Cut the old keepers from the acceptors and the successor, so that it leads. Heal, stop the old keeper, and `apply`. The standbys say `no answer from the leader` for the 60 s that we waited. Restarting the leader ends it. With the old keeper really dead it did not happen, in two runs. | 4 of 4 | 3 of 3 |
| **`bench --read-back` hangs after an overload, with no fault.** Use `dev --wan larkspur`, 30,000 records of 8 KiB, 60 connections, 20 watchers, and `--rate 30000` or `40000` for 15 s. It made no progress for 27 to 43 s, when we ended it. In the one run that we probed, a new client's put and get worked, and about 14 sockets had bytes queued. Whether `bench` or a keeper is at fault is not known. | 3 of 4; the fourth was not overloaded | 3 of 3 |

Neither cause was traced. Two lesser things:

- Under overload with faults, up to 155,795 calls of a run got `the server is stopping` from keepers that nobody had asked to stop. In one like run each, 0.4.0 had 7,530 and 0.3.0 had 1,205.
- The checker reported D11 in all four runs of `ghosts` with cold storage. Only replaced machines logged the damage, after their successors had deleted their objects, as the manual says. We count that as no fault.

## Not reached

S3, a bucket that hangs, erasure with cold storage, clocks that run slow, stores above 1 GB, any promise of speed, the failover with 50,000 slots, and about half of the scenarios of `promise-check`.
