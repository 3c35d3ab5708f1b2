# Calls without a task of their own

**Problem.** A put of 8 KiB cost the `clients` threads about 100 µs at the peak, and a cached read about 200 µs on all nodes. The aims were 55 and 70.
[The last attempt](clients-turns.md) only estimated what plain calls without tasks would save. This one built them, for gets and for puts. **Both aims were missed.**

All figures are from a **crowded** 32-core Xeon VM, with incremental builds, nodes and generator on eight cores, and runs of 2.5 s. Unless a line says otherwise, 100 connections called one keeper, with the `larkspur` delays.
One build varied by 10% and more between runs, and tails could not be judged. The whole load of 40,000 writes and 120,000 reads was not run.

## Where the time goes

µs on `clients` before any change, by `perf`, by the crate of each function. The load was spread over three keepers.

| | a put, at 12,000/s | a get, at 25,000/s |
|---|--:|--:|
| `h2`, `http` and `bytes` | 14.4 | 14.9 |
| The kernel | 12.6 | 14.3 |
| rustls and AES, with sealing or opening | 7.2 | 7.4 |
| Copies and the allocator | 7.5 | 6.7 |
| tokio, and futures that pass a poll on | 9.8 | 11.8 |
| The clock | 1.9 | 2.1 |
| Our checks, the store, the trail and the rest | 12.6 | 22.7 |

The first four rows are 42 of a put's 66 µs, and doing without tasks hardly touches them. The aim, 0.55 of the whole, is 36.

A put's value is copied four times: from the kernel, into rustls's deframer, into a vector once it is decrypted, and into `h2`'s buffer, which may move it again as it grows.
prost only slices it, and sealing writes straight into the command. All copies outside the kernel take 5 µs.

**A turn has a large fixed cost.** At 2,000 reads a second on three keepers, a read takes 240 µs on `clients`, and 470 on the `keeper` and `links` threads for its confirmation.
At 40,000 on one keeper it takes 60 and 30. We take the fixed part to be cold caches after each sleep, since its profile is as flat. The VM has no counters that could prove it.

## Gets by the turn

Gets of up to sixteen records are answered by the turn (`etcd-api/gets.rs`). One task takes all that a thread has read for a certificate and a shard, asks for one confirmation, reads one snapshot, and waits once for the audit file.
It only gives successful answers. Any other get goes down the general path with its message unread, and takes the turn's confirmation along, so that a cold read does not wait for a second one.

While an ask for a read index is unanswered, a keeper makes at most 2,000 a second, after a burst of eight. That adds up to 0.5 ms, and only above that rate.

| reads a second, µs on `clients` + `keeper` and `links` | before | after |
|---|---|---|
| 3,500, side by side, with `clients` on one core | 112 + 228; 115 + 238; 116 + 247 | 113 + 238; 114 + 245; 118 + 261 |
| 14,000, side by side | 84 + 61 | 85 + 61 |
| 25,000, in turn¹ | 73 + 42; 79 + 47 | 78 + 40; 80 + 41 |
| Its median, ms¹ | 13.7; 5.2 | 4.4; 3.6 |
| 40,000, in turn | 59 + 30; 61 + 30 | 54 + 22; 58 + 24 |
| Its median, ms | 5.3; 5.6 | 11.0; 6.3 |
| The same median on a busier machine¹ | 18; and 32, 204 and 606 with refusals | 6.5; 8.7; 11.9; 15.2 |

¹ With gets alone. In the other rows it also had the plain puts below.

So a read gains about 12% at 40,000 a second on one keeper, and little or nothing at lower rates. The two changes were not timed apart, nor with Go's client.

## Tried, and not kept

The first two patches build on an earlier form of `gets.rs`.

| option | result |
|---|---|
| [Puts and small transactions without a task](attempts/plain-puts.patch). They are sealed and sent as they are read, a turn collects their outcomes, and any but success resumes the general path. | At 13,000/s, 62 and 63 µs against 68 and 68. At 3,500/s, on one connection, and for compare-and-swap, within 2% in all runs but one. That is 1.5% of a write, for a second way into the rules of overload, retries and the audit trail. Seven scenarios of rights, ids, cuts and the trail passed with it. |
| [Turns of gets up to 1 ms apart](attempts/paced-turns-of-gets.patch) | At 8,000/s, 207 µs against 239, for 0.3 ms more. At 22,000/s, 7% less. Latency is the harder target. |
| [A generator whose connections each stay on one thread](attempts/generator-with-fixed-threads.patch) | Worse: 97 µs a write against 83, and 56 a read against 48. Every thread then wakes for every burst. |
| rustls's unbuffered interface | Not built. 0.23.49 still copies each record into a vector. The skeleton's lane takes 4 to 5 µs more with rustls than with records of its own, so that is the most it could save. |

## What stands in the way

`h2`. At 24,000 writes a second, the skeleton's whole lane took 60 and 63 µs with its own loop over frames, 64 and 68 with rustls's records, and 90 and 76 with `h2` as well.
That is besides the wakers, the cork and the tables that we keep around `h2`. A loop of our own would have to take over every bound on a hostile client, so it is a decision about trust as much as speed.

**Our wrong guess** was again that a call's task, futures and channel are dear. They are 5 µs.
