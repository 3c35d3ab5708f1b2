# The keeper that took a value sends it

## The problem

The leader sent other nodes 3.5 bytes for each one saved: 7/3 to the acceptors, and one to the backup. At Larkspur's peak that is 9.2 Gbit/s from one machine, while one standby sent next to nothing.
All keepers together sent 5.2 bytes, of which 0.67 went back to the keeper that they had come from.

The aims were at most 1.7 bytes from any keeper, and less CPU. **The first was met and the second missed:** the busiest keeper sends 1.6, a slot commits 1 to 2 ms sooner at the peak, and it costs some 5% more CPU.

## The design

[write-path.md](../docs/write-path.md#who-sends-a-value) has the rules. These were the choices.

**What names a value.** A number from the keeper that took it would have to ride through the command, the executor, the entry and the feed. A hash of the value's last GCM authenticator needs no carrying:
each value has a fresh key, so those 128 bits are random, and any keeper that has the bytes has the name. The store and its formats are untouched. 64 bits would be too few. With 25,000 values waiting and 100,000 a second,
a wrong fragment would be joined once in 250 years.

**What an acceptor does when a piece is missing.**

| option | why not, or why |
|---|---|
| The leader names only what acceptors have acknowledged | A round trip more for every write |
| Answer `Lost` | One late keeper would end all seven sessions at once |
| Drop the Accept, and have the leader go back | A piece that is 0.1 ms late costs a round trip, and a round trip's worth of shares again |
| **Hold it and those behind it, and ask after 10 ms** | To Paxos that is a delayed message, so the model is unchanged. It needs no timer, since heartbeats and probes keep coming |

The leader answers from the values that it remembers. If it has forgotten one, it ends that session, and shares that are sent a second time are always whole. Keepers use the same `Line` and `Stash` for Appends and the feed.

**Who decides.** The leader's heartbeat lists the acceptors that keep up. The keeper that took a write picks from those, and says in its `Submit` whom it picked. So the leader never guesses who has what.

**Share numbers.** `clean_since` rests on a former holder having nothing of any slot from some point on. A fragment that was spread before the holder left, of a value that got its slot afterwards, would break that.
Three rules close it. A value is sealed afresh unless it is executed under the opening that it was spread under. A holder is not invited once its replacement has begun. And no second step is taken while a run from before the first is out.

**Failed compares.** Spreading only plain puts would hide their sizes, but clinics save with compare-and-swap, and would then gain nothing. The values of the branch for success are spread, and the threat model says so.

## Measurements

A quiet 32-core VM, folders in memory, the `larkspur` delays, 200,000 records of 8 KiB, `scripts/cost`. The builds ran in turn, and cells list each run.
The leader sending everything is ffe671d5 in the first pair and 80a0c6cf in the second, which had another and less steady VM. Today's code takes that path too, under a light load.

| offered | | leader sends all | first version, aac6941a | leader sends all | with gathering, 8504074b |
|--:|---|--:|--:|--:|--:|
| 10,000 | bytes from the busiest keeper | 3.52; 3.50; 3.52 | 1.62; 1.63; 1.62 | 3.51; 3.52; 3.52 | 1.62; 1.62; 1.63 |
| | wake-ups a write | 2.67; 2.68; 2.68 | 3.42; 3.51; 3.39 | 2.64; 2.64; 2.61 | 3.10; 3.10; 3.08 |
| | µs a write | | | 449; 461; 491 | 546; 581; 576 |
| | median, ms | | | 30.0; 30.0; 30.5 | 31.0; 31.1; 31.0 |
| 40,000 | bytes from the busiest keeper | 3.48; 3.47; 3.49 | 1.63; 1.61; 1.60 | 3.48; 3.49; 3.50 | 1.65; 1.59; 1.59 |
| | from all three | 5.20; 5.18; 5.22 | 4.58; 4.57; 4.57 | 5.20; 5.21; 5.23 | 4.55; 4.56; 4.56 |
| | wake-ups a write | 0.84; 0.89; 0.85 | 1.12; 1.09; 1.19 | 0.91; 0.93; 0.88 | 0.96; 1.02; 1.01 |
| | µs a write | 341; 341; 336 | 356; 363; 379 | 332; 373; 347 | 433; 377; 399 |
| | of which `clients`, whose code is the same | 89; 94; 91 | 90; 92; 95 | 94; 105; 100 | 116; 103; 107 |
| | `keeper` | 21; 22; 21 | 33; 34; 35 | 21; 24; 23 | 35; 32; 33 |
| | committed, ms after the proposal | 28.8; 29.1; 29.0 | 26.9; 27.0; 26.9 | 28.8; 29.6; 29.0 | 28.5; 27.1; 28.0 |
| | median | 36.3; 36.2; 36.8 | 33.7; 33.4; 33.7 | 36.4; 37.5; 36.6 | 37.8; 35.1; 36.1 |
| | p99 | 54; 55; 52 | 54; 58; 48 | 51; 58; 49 | 57; 46; 54 |
| 80,000 | thousands saved | 64; 65; 62 | 65; 62; 66 | 52; 61; 62 | 52; 56; 58 |
| | bytes from the busiest keeper | 3.52; 3.48; 3.56 | 1.94; 2.06; 1.88 | 3.46; 3.64; 3.49 | 2.06; 1.86; 2.13 |

- **The VM's speed moved by a fifth between runs.** As a multiple of the `clients` threads, a write at the peak cost 3.7 before and 4.0 in the first version, and in the second pair 3.5 and 3.7.
- **Gathering** sends a keeper's writes at most every 1.5 ms, and came with a smaller index in the `Stash`. It took back 60% of the added wake-ups, and about 1 ms of the gain. The two were not timed apart.
- **At 10,000 writes/s spreading costs a sixth more CPU and a millisecond,** and the leader's 2.3 Gbit/s needed no help. So the threshold went from 21 to 42 MB/s for each keeper, which is 15,000 writes/s in all.
- **Under overload pieces come late,** and keepers leave some acceptors to the leader. These runs waited 5 ms for a piece. That is now 10.

## A collapse on ten machines

There the links are the limit, and spreading pays: 22,000 writes/s were saved, against 12,800 at most by a8e91248, with the keepers sending 288, 272 and 265 MB/s.
**But 30,000 offered saved only 12,500.** Saturated links queued for 20 to 50 ms, and 1 to 9% of the pieces came late. One late piece was then enough for a pause, so the keepers left everything to the leader
(378, 142 and 23 MB/s). At that rate each took less than 42 MB/s, and never began again.

Now a path is paused only when most of its pieces have been late for about 0.2 s, and a keeper with a backlog spreads from a quarter of the threshold. The collapse did not come back.
The figures above are from before this change, and one machine could not have shown the fault: its links have no limit of their own.

## What limits one log on one machine

At 80,000 offered, 4 to 6 of the 32 cores are idle, in either design. The nodes take 21 and the load generator 6. So the limit is the sum of all CPU, and 100,000 would need 210 µs a write.
The profile is flat. On four saturated cores of a busy machine:

| the kernel | copies | the allocator | the store | the keeper's core | AES | tokio | h2 | CRC | dealing's arithmetic |
|--:|--:|--:|--:|--:|--:|--:|--:|--:|--:|
| 38% | 8% | 6% | 5% | 5% | 4% | 4% | 4% | 3% | 0.7% |

By thread, `clients` have 28%, links with the acceptors' network threads about as much, and cleaning on all ten nodes about a fifth. Three cheap ways out were tried on the second VM, beside the last column above:

| | µs a write at 40,000 | thousands saved of 80,000 | |
|---|--:|--:|---|
| `window_bytes = "256MiB"` | 382 | 58 | Commits take 188 ms instead of 77: the window is not the limit |
| Larger thread caches in jemalloc | 377; 405 | 51; 54 | An acceptor takes 320 MiB instead of 55 |
| Huge pages for the heap | 365 | 57 | Within the noise, and they [stop threads](pages.md) |

The leader's `keeper` thread is now 70 to 78% busy at the limit, where it was 52 to 61%. With a machine for each node, it and the executor are what will limit one log.

## Wrong guesses

- **We expected fewer bytes to mean less CPU.** The 0.64 bytes are 4 µs. Against that, each value is now looked up on all ten nodes, and on a keeper's thread each look-up and each count of a shared buffer's
  references waits for another core's cache. That is 2 to 3 µs a value on each keeper. An acceptor also has three senders to wake for.
- **A write that was handed back kept its key.** The code meant to reseal it if it had been spread, but looked at a copy that was made before the spreading. No test of answers could see that. The simulator's new check of
  former holders found it at seed 84. Now every write that is handed back is sealed afresh.

## What is left

- One keeper's late pieces hold up every slot for 10 ms and a round trip, for the 0.2 s of each try. A slow path is tried about once in 28 s.
- A standby whose own link carries between 0.1 and 1.5 Gbit/s can be made slower by spreading: it sends 4.3 bytes for each that it takes, instead of one. That was not measured.
- With no distance between nodes, a slot can wait up to `batch_interval` for a parcel that is still gathering. That was not timed.
- Records under `separate_value_bytes` lie in headers, and are still sent by the leader alone.
