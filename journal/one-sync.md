# One sync for each batch, and no padding that stays

## The problem

A write waited for four syncs in a row. A keeper synced its values and then its header, and an acceptor its fragments and then its
share. The order was needed: a share that is found after a crash is a vote, so its fragments must be there.

Each sync also padded its file to 4 KiB, because a torn write may garble any block that it touches. At light loads the padding was most of
an acceptor's disk, and it stayed until the file was compacted, which for records that are never overwritten is never.

## The options

For one batch at one node. "Small" is a few records, and "large" a slot at the peak.

| | waits for the disk, small / large | writes, small / large | values written | padding | where old headers lie |
|---|---|---|---|---|---|
| 0. As it was | 2 / 2 | 2 / 2 | Once | Stays, in two files | The log |
| 1. Sync the two files side by side | 1 / 1 | 2 / 2 | Once | Stays, in two files | The log |
| 2. The header rides among the values, and the log is written from it later | 1 / 1 | 1 / 1 | Twice at light loads, to pack them | Stays until that copy | Also in files of values |
| 3. A write-ahead log of everything | 1 / 1 | 1 / 1 | Always twice | None | Also in a ring |
| 4. A ring inside the open file of values | 1 / 1 | 1 / 2 in turn | Twice when small | None | In that ring |
| **5. 3 for small batches, and 1 for large** | 1 / 1 | 1 (and 2 to the page cache) / 2 (and 1) | Twice when small | Only after large batches | Also in a ring |

Only 0 and 5 were built, and the rest are counted on paper. `cargo run --release -p values --example commit` times 0, 5 and the write of 2.
It has not been run on a quiet disk, so this page claims no gain in time.

- **2** was the plan. It fails on erasure. A header holds keys and small values, and must go when it is trimmed, but a cold file of values lives
  for years. Copying each such file once doubles the writes of an import. Punching a hole for each header costs 80 µs, and spoils recycling.
  Encrypting the riders under a key in the file's name would work, but with FHIR sizes headers are a third of the bytes, and would lie there dead.
  It does nothing for padding either, and both roles would need a second recovery that knows of truncations and dealings.
- **3** doubles the bytes at the peak, where the disk is the limit.
- **4** has one sync at any load, but two writes before it. It needs a file of values even when there are none, and a sparse one at that.
- **1** needs a rule for a header that is found without its values. 5 has that rule, in one place.

## What was built

The journal is *physical*: a record says "these bytes belong at this offset of the file with this name". That choice removed most of the traps.

- Replaying it restores the two files exactly as a sync of each would have left them. The recovery of the log, of the values, of the acceptor and of the store did not change.
- The formats of segments and of files of values did not change, since neither ever required padding. So v8 folders need no conversion.
- A truncated entry cannot come back. A truncation syncs and renames the file, and a record finds its file only under the open name.
- `recover` and the other readers get a view of the folder with the records laid over it, inside `Reader::open` and `Values::open_read_only`.
- A checkpoint is no new mechanism. It is one batch that goes the old way, after which the journal starts over.

Three things needed rules of their own.

- **Space.** What is acknowledged lies only in the journal, and a start must not need room. So files are lengthened with `fallocate`
  at a checkpoint, and a record is written only for bytes within that length.
- **Erasure.** The journal is deleted as soon as it may hold a trimmed or truncated entry.
- **A large batch** is not atomic: its record may be whole while its values are torn. The last record counts only if their checksum holds,
  and the header reaches the log's file only after both syncs.

## What it gains

The bytes that each new record of 8 KiB adds to one acceptor, whose third is 2,731. Ten nodes on four cores, folders in memory, the `larkspur` delays,
`bench --mix insert=1`, and the files' allocated blocks before and after. One run each, of 25 to 150 s.

| writes a second | a8e91248 | with the journal | its whole folder, less the ballast |
|---|--:|--:|--:|
| 100 | 6,842 (2.51 times) | 3,123 (**1.14**) | 1.18 after 15,000 records |
| 1,000 | 5,311 (1.95) | 3,026 (**1.11**) | 1.12 after 45,000 |
| 300, FHIR sizes | 3,487 | 813 | |

A keeper's log and values went from 11,963 to 8,702 bytes a record at 100 writes/s, although sealing, which came in between, pads values a little.
What is left on an acceptor is the fragment's seal and frame, and 300 bytes a slot for the share, its tag and the signed watermarks.
The journal and the reserved room are a fixed 1.4 MB, so a store of under 10,000 records is still above 1.2.

The time, by itself: bfee2577 against b2ebc9d5, which still copied up to 128 KiB. A quiet 32-core VM with all ten nodes on its one disk,
the `larkspur` delays, `scripts/cost --empty`, three runs of five seconds.

| writes a second | median before, ms | with the journal | p99 before | with the journal |
|---|--:|--:|--:|--:|
| 300 | 27.8; 29.0; 27.7 | 25.8; 25.7; 25.8 | 32; 34; 32 | 30; 30; 30 |
| 1,000 | 29.9; 30.0; 30.2 | 26.6; 26.4; 26.4 | 35; 35; 35 | 32; 31; 30 |
| 10,000 | 34.0; 33.4; 32.4 | 31.6; 31.0; 31.0 | 45; 41; 38 | 37; 36; 36 |
| 20,000 | 40.5; 41.2; 40.5 | 38.2; 38.3; 37.9 | 71; 67; 83 | 62; 86; 68 |

So it takes 2 to 3.6 ms off the median. It saves a fifth of the CPU at 300 writes/s, and costs 3 to 8% more at 20,000.

## What it costs

- At light loads each byte reaches the disk twice: once padded in the journal, and once packed. A count of `write` calls' bytes shows more,
  since the last block of each file is rewritten in the page cache for every batch.
- A large batch writes a block to the journal and one or two to the page cache, where it wrote one to the log. It wakes one more thread, and its values are summed once more. With folders in memory that buys nothing.
- Keeping the unsynced bytes in memory for readers would save the two writes to the page cache. They are 5% of an acceptor's CPU at 1,000 writes/s,
  and they let every reader, and every tool on a running node, see plain files. They stayed.

## Wrong guesses

- I expected the acceptor's cost for a slot to lie in its code. A profile at 1,000 writes/s on ext4 has no function of ours above 1%. The time goes to six wake-ups
  (the request, the writer, three for the disk, the reply) and to the cold caches after each. The two `statfs` calls are 1.7% of it, so they stayed.
  The cost follows the number of slots, and only a leader that makes fewer can cut it by much.
- The first version kept its journal on a disk that was filling up. That was a sixteenth of the least reserve in the simulator, and a delete no longer got through.
  It now gives the journal back. (A change to cleaning that landed at the same time also bears on that test.)
- At first a keeper copied up to 128 KiB of values through the journal. That is also the leader's least window, so an overloaded disk could get all its
  values twice. With keepers' disks of 1 MB/s and ten times that offered, six runs saved 69 to 97% of what the disk carries, and one in a full check 65%.
  With 32 KiB, six runs saved 83 to 91%. The mean did not move, and builds without the journal also had bad runs, so this was at most part of the cause.
  Six later runs, three at a time on four cores of a machine at load 120, all failed (21 to 64%); so had most runs of a8e91248 when starved of CPU.
  Side by side on that busy machine, with the executor's change to overlapping runs, it saved 79, 73 and 82%, and a8e91248 76, 77 and 94%.
  The table above is from before that change. After it, and with fewer slots from the leader, 1,000 writes/s gave 1.09.
- The simulator took a disk for whole if its journal could mend the rot. But a running acceptor reads only the files, and the journal is soon written over.
  That check now looks at the folder without its journal.

## Backfills

A refilled acceptor synced its fragments and both copies of its hard state for each megabyte. Backfills that arrive together now share those three syncs, up to 8 MiB of them.
