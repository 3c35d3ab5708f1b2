# The rival: whole batches, emptiest segment first

[Value separation](value-separation.md) tells a provider roughly when each large value dies. The rival does not. No node compacts by
itself, and providers are told only that a whole segment may go. The leader picks the emptiest one and sends its survivors to everyone again.
A [model](oldest-or-emptiest.md) had put that at 1.45 to 1.66 bytes per byte under Zipf. We built it, to see the price of that privacy on the running cluster.

**Verdict: keep value separation.** The rival sends 39 to 57% more to each provider under uniform and Zipf loads, and the peak no longer fits 10 Gbit/s.
Under a hot set over an archive it is nearly as good, and writes less to disk. It does leak less, but on a quiet cluster much of the leak is sizes and times, which both show.

## What was built

The rival is commit `6ff0d13`, and the next commit reverts it. The leader keeps a table of segments: runs of slots that fill one file on every node.
When their dead bytes pass the room that `Budget` allows, it deals the survivors of the emptiest afresh, into a segment of their own.
Headers and releases name only wholly dead segments, and the compactor only deletes files. Headers roll as before.
It gave no wrong answer in any run. It was not put through faults, and never frees the segments of an earlier leader.

| a production version would | this one | which favours |
|---|---|---|
| Seal a batch's values together | Seals each, with a key, an address and a frame | Separation: at 8 KiB by up to 4% (0.347 against a third), and by more for small values |
| Choose by emptiness and age | By emptiness alone | Separation: under Zipf by up to the model's 14 to 21%, part of which it has from keeping survivors apart |
| Read survivors on another thread, at an even pace, into a second open segment | Reads them in the executor, in bursts | Separation, in latency. So we do not compare latency |
| Look up each row of a segment, and store the table | Holds every row key in the leader's memory | The rival, in CPU and memory |
| Leave holes in the log itself, and keep deletes while older segments last | Has holes only among the value files | The rival, in bytes and above all in complexity |

## Bytes

Each figure is *separation* / *rival*, per byte saved. Writes and space are a keeper's; an acceptor's are within 0.05 of them.

| workload | leader sends | a cloud acceptor receives | disk writes | space, in live bytes | CPU µs a request |
|---|---|---|---|---|---|
| uniform | 3.49 / 4.85 | 0.347 / 0.481 | 1.54 / 1.49 | 1.92 / 1.97 | 454 / 470 |
| uniform, churn | 3.56 / 4.98 | 0.348 / 0.489 | 1.52 / 1.53 | 1.90 / 1.91 | 510 / 426 |
| Zipf | 3.51 / 5.48 | 0.348 / 0.545 | 1.68 / 1.69 | 1.92 / 1.99 | 463 / 484 |
| Zipf, churn | 3.56 / 5.21 | 0.348 / 0.513 | 1.61 / 1.63 | 1.89 / 1.93 | 470 / 462 |
| hot set | 3.53 / 3.64 | 0.350 / 0.361 | 1.17 / 1.11 | 1.88 / 1.95 | 485 / 323 |
| hot set, churn | 3.57 / 3.98 | 0.349 / 0.389 | 1.22 / 1.22 | 1.86 / 1.91 | 490 / 396 |
| target | 3.6 | 0.37 | 1.6, and 1.15 for the hot set | 2 | |

    scripts/steady-state --dir /dev/shm --records 50000 --writes 4000 --reads 400 --turns 3 --seconds 50 \
      --tuning 'log_bytes_floor = 250000000' --tuning 'segment_bytes = 4194304' --tuning 'history_bytes = 8000000' \
      --tuning 'batch_interval = "20ms"' --tuning 'election_timeout = "14s"' --tuning 'request_timeout = "60s"' uniform

Both were built on `f2de823`, and each figure is one run, with 0.4 to 0.6 GB live, on a 32-core machine that was overloaded with other work.
So the CPU column is mostly noise, and shows no winner. Two of the rival's runs were repeated, after stalls of over 2 s; their link counts moved by under 3%.

Both designs copy about the same bytes. The difference is where: on each node's own disk, or across the WAN. At 40,000 writes/s the rival's leader would send
12.7 to 14.4 Gbit/s under uniform and Zipf loads, against 9.1 to 9.3. Even with both of its handicaps in bytes taken off in full, Zipf would leave an acceptor about 0.41.
Separation misses the target for disk writes here, under Zipf and the hot set.

**A wrong start.** The first runs showed an acceptor receiving up to 0.54 under separation too. A leader that is starved of CPU looks like one with a slow link,
and the padded pings of link tests were being counted. The long election timeout prevents those tests. Runs at 1,500 writes/s gave the same order on the links,
but batches were so small that the padding of syncs swamped the disk counts.

## The leak

`scripts/linking-model` simulates a clinic with FHIR sizes. Three writes in ten are edits, half of them about ten minutes after the record was last written.
Half of all edits keep the size to within 8 bytes. Those shares are assumptions. The provider knows them, and is even told which new values are edits.
The table says how often its best guess names the replaced value: among all values of 1 KiB and more, and in brackets among those of 16 KiB and more.

| the provider sees | 0.1 writes/s | 3 writes/s | 100 writes/s |
|---|---|---|---|
| Rival, one write to a batch: exact sizes, no deaths | 31% (67%) | 9% (63%) | 1.1% (42%) |
| Rival with padded batches: size classes, no deaths | 22% (49%) | 2% (34%) | 0.2% (7%) |
| **Separation: size classes, deaths by 32 MiB** | **37% (60%)** | **10% (54%)** | **1.8% (31%)** |
| The same with `segment_bytes` of 4 MiB | 39% (88%) | 14% (86%) | 7% (81%) |
| The same with a dozen deaths at a time | 63% (100%) | 59% (100%) | 66% (100%) |
| One release of 32 MiB, 11,500 deaths, spans | 10 days | 8 hours | 12 minutes |

- Deaths do help a provider: by a factor of roughly 2 to 9 over a rival that pads. They help little over unpadded batches, which is what the log showed before.
- Large, rare sizes are often linked under either design. Only padding by the client prevents that.
- The size of a release matters. Small segments weaken it, and the early releases that the [threat model](../docs/threat-model/leaks.md#large-values) lists give most links away.
- The provider guesses one edit at a time. Matching a whole release at once would do somewhat better, so these are not upper bounds.

The rival reveals other things instead: when each segment goes, and from the burst before that, about how much of it lived. That is one figure for some 23,000 values.
It never says that one value has died, or has lasted. And under a load that puts many writes in a batch it hides single sizes, which separation never does.
Those are real advantages, and we give them up. A link joins two ciphertexts, and shows no key, name or content.
Whoever minds it can set `separate_value_bytes` above the largest record, and pay on the WAN.
