# Values stay where they are

## The problem

The snapshot used to roll through the log: the leader rewrote every live row, oldest first, and sent it to all nine other
nodes again. With 0.8 GB of records that was easy to overlook. With 700,000 records loaded first (5.7 GB), about half of
40,000 writes/s were refused, and clients got 10,000/s while the pass crossed cold data. Per byte saved the leader sent 7.4,
a cloud acceptor received 0.72, and a keeper wrote 2.2. Three rounds of pacing ([cleaning.md](cleaning.md),
[cleaning-at-the-peak.md](cleaning-at-the-peak.md), [giving-way.md](giving-way.md)) moved those bytes in time and removed none.

## The design

A body of `separate_value_bytes` or more becomes a **value**. It has an **address** (its slot, and an index in that slot), and a
random key. The slot's batch, now called its **header**, holds the address, the length and the key. The value is padded to a size
class, sealed under its key and split into **fragments**, which travel with the slot's shares. Only headers roll.

| question | answer | where |
|---|---|---|
| When has a value five fragments? | A vote for a slot is a vote for its fragments. They are synced before the share is written. | `acceptor/storage.rs` |
| Who knows what is dead? | Each header lists the values that die in it. Keepers follow that; after a start they count the index. | `store/gc/collector.rs` |
| How do acceptors learn? | `Release`: "in this range, only these live". It is state, so it can be lost or repeated. | `store/gc/live.rs`, `keeper/term/releases.rs` |
| Who frees space? | Each node, emptiest files first, with no key and no agreement. | `values/compactor.rs` |
| What does an acceptor do that missed a trim? | It notes a **gap**, votes for nothing past it, and is **backfilled** with the values that live there. | `paxos/acceptor.rs`, `keeper/term/replicator.rs` |
| And a keeper? | It starts over with its headers, keeps its values, and fetches the difference. | `store/value_files.rs`, `keeper/value_fetcher.rs` |
| And if no keeper has a value? | The leader finds its key in the headers, and rebuilds it from fragments. | `keeper/term/value_rebuilder.rs` |

## Decisions, and what was turned down

**Two kinds of file, at the price of a second sync.** One file for a slot's header and values would need one sync. But then a cold
value would be copied once when its header is trimmed, or else trimmed headers would stay on disk beside it, with the keys of deleted
values. The first breaks the bound on disk writes for inserts, and the second gives up erasure by a pass over headers.

**An address is a slot and an index, not a serial number.** A serial number packs better. But truncation, gaps, damage reports and
repair all speak of slots, and a serial number would have needed a map between the two on every acceptor, which survives rot.

**Which values live is never stored.** A stored bitmap must be checkpointed (60 to 500 MB at 250 million records), and one lost bit
leaks space for ever, or worse. Instead a keeper counts its index after each start, in the background, and an acceptor is told again in
each session. Nothing is compacted until then, which costs space in proportion to the data and no more. What *is* stored is one mark: how far the values are
committed, and whether all were there. So a keeper that restarts serves without waiting for the count.

**A death costs no lookup.** The state machine already kept each row's footprint, to count live bytes. That now names the value too.
The price is that a wrong footprint is no longer harmless, and that after a `redeal` old footprints are stale: those are looked up.

**A release is not signed, though the plan said so.** Keepers never take one back from an acceptor, so a signature would be checked by nobody.
What a keeper does need from an acceptor that has dropped a fragment is proof that the death was committed. So a release comes with
signed watermarks that cover it, and the acceptor stores those first. Its promise then tells any later leader that the slot is committed, and a
committed slot may be rebuilt without its values. A slot that is *not* known to be committed must rebuild whole.

**An acceptor with a gap does not vote.** Its vote for a later slot would not harm an earlier value. But the rule gives something else: whenever a trim
commits, five acceptors hold every live value. So one that skips ahead may drop whatever it cannot verify, without using up the budget.

**A leader must learn that its trim point's batch is committed.** Otherwise it could need the vote of an acceptor with a gap, which needs values, which need
that batch applied, which needs the vote. A trim point is only ever passed on once committed, so `Log::end_of_trimming` commits up to there.

**The key is in the header, and not shared with the fragments.** Self-contained fragments would make rebuilding simpler: as it is, a leader with no keeper to ask
searches the headers for keys, four million at a time. But this way a pass over headers erases dead values, and changes the site key, at a fiftieth of the cost.

**Files hold ascending addresses, and only neighbours are merged.** So a file's name is the whole map, opening reads no file, and memory holds a bit for each value and an
address for each 128. Survivors stay apart from new values because they are older. The rival, a hash index, needs about 30 bytes a value: 7.5 GB on an acceptor.

**Writers wait for a compactor that is far behind.** The first run on a busy disk reached 4.6 times the live bytes. The compactor read each
survivor by itself, and each read queued behind ten nodes' syncs. It now reads across gaps of up to 512 KiB. And once it is two files and a sixteenth behind, the files may not grow: writers get each
byte that it frees. They do not wait for it to catch up, or a large delete would stop them for minutes.

**Headers may use the room that values leave.** At first headers had a fixed part of the room, about a tenth. The test with 50,000 slots in flight
found the flaw: a slot with one write counts for a whole block, so inserts alone filled that part, and clients waited for cleaning while nine tenths of the room stood empty.

**Deaths are released in batches of half a file, and never on a timer.** On a quiet cluster a timer would tell a provider which value the one recent write had replaced.

## An acceptor with 250 million fragments

The bound is 512 MB of memory, and 10 s to come back. `cargo run --release -p acceptor --example scale -- fill FOLDER 250000000`, and then the same with `restart`,
drives the real rules and storage. Fragments have one byte, and a file holds 8,000, as it would of 8 KB records: 31,250 files. This ran on one thread of a busy 32-core VM.

| | 250 million, folder in memory | 50 million, on disk |
|---|---|---|
| Opening | 0.23 s, 13 MB | 0.06 s, 6 MB |
| A whole lap of releases, all live | 15 s of CPU, 44 MB | 4.2 s, 14 MB |
| A lap in which a third die | 15 s, 76 MB | 2.5 s, 20 MB |
| A lap, and compaction of 2% of the bytes | 13 s (20 s before), 78 MB | 2.8 s, 22 MB |
| A lap in which all die | 14 s (44 s before), 78 MB | 3.2 s, 22 MB |

Memory is the peak so far, and grows by a quarter of a byte a value. The server's queues, at most 128 MiB, come on top. An acceptor votes without waiting for a lap.
The folder's names were cached: a cold start must also read 31,250 inodes, which was not measured. A lap reads every table, 20 bytes a value.

*Before*, each file that was opened, closed or deleted sorted the whole catalog under its lock. Now it moves one entry, and dead files go sixteen at a time.
Choosing what to compact still looks at every file, on the compactor's own thread.

## What cutting the power at every step found

`crates/server/acceptor/tests/storage/fragment_crashes.rs` replays random histories once for each change that they make to the disk. Twice, fragments were dropped before the gap that
disowns them was durable, which left an acceptor that claimed every trimmed value and had none: in retiring, and in opening after a killed process, if the power then failed too.
Reading the code had suggested the first. Only the test found the second.
