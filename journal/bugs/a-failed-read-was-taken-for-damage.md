# VA3, VA4, VA5, VA6: a read that failed for a moment destroyed sound data

**Who found it.** An independent check of large values.

**How it showed.** After a few reads had failed with `EIO`, an acceptor deleted its open file of fragments (VA3), wrote zeros over a block (VA4),
deleted all its closed files (VA5), or started empty (VA6). After the loss of both sites, acknowledged records were gone for good.

**Cause.** Eight places turned a failed read into no bytes, or zeros. Recovery and compaction then acted on that as on damage.

**Fix.** Every read of a `segments::File` fails with the type `Unreadable`, and `segments/unreadable.rs` alone decides when that is damage: for a *bad sector*,
a block that fails 16 reads over 0.8 s while the device serves other parts of the same file.

| what cannot be read | what happens |
|---|---|
| The journal, the tail, the last entry, an open file of values or both ledgers, at a start | The node exits, and has dropped or overwritten none of it |
| A share | It is reported as damaged. A purge keeps its segment until it reads, or is repaired or trimmed |
| A value | It is reported, and counts as absent, so that a repair stores a new copy. Reads still try it. No compaction takes its file until it reads, dies or has a newer copy |
| A table of values | Its values count as absent for that call. The file goes once releases have shown that none of its slots needs it |
| A keeper's log | The scrub tries again later. Any other reader tries for 0.8 s, and then the keeper exits |
| A keeper's index | The read is repeated for 0.8 s. The store then starts over [if that is a bad sector](failed-reads-of-the-index.md), and otherwise the keeper exits |

**Rejected.** To exit at every failed read of a start: one bad sector in a tail would then need an operator.

**Tests.** `acceptor/tests/storage/failed_reads.rs` fails each read of a start, and of the scrub and cleaning, in turn and in bursts. It also puts a bad sector
at each place of each file. `store/tests/store/failed_reads.rs` fails each read of the log and the values at a keeper's start. The mutants are in `failed-reads.toml`.

**Cost.** A bad sector holds its reader for 0.8 s, or up to three times that in a table. A node whose newest files cannot be read at all stays down until its folder is emptied.
A block that fails for 0.8 s beside blocks that read, and then recovers, is still taken for damage at a start and in a table.
