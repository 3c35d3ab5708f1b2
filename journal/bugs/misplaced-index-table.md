# ST3: a misplaced table in one keeper's index destroyed records everywhere

**Who found it.** An independent search for bugs in 0acf3d4.

## How it showed

One table of one keeper's index was overwritten with another keeper's file of the same name. The keeper
started without complaint, and answered a range with 4,000 of 6,000 records. Once it led, its next pass
dropped the other 2,000 from all ten nodes.

## The cause

Only blocks were checked, and a block of any table passes its own checksum. The manifest's checksum of each file was never
compared. Cleaning and releases then took the index's word for what lives.

## The fix

The index is tied together from the top, before anything is read from it:

- A table is read through once, and compared with the manifest. The checksum of each block is noted, and every later read must
  find the same (`index/digests.rs`). That also covers a file that is overwritten while it is open.
- Reading 18 GB at each start would take too long. So the notes are saved with the file's inode and time of change, and a start reads through
  only the tables that have been touched.
- A merge opens its tables by name, and its output gets a good checksum. So before it commits, any table that has been touched is read through
  again. If one is wrong, the tree is marked on the disk (`index/inputs.rs`).
- The young tree names the old one by a random id. An old tree cannot pass for a young one, and a tree that is copied in is not adopted.
- Another shard's index beside this shard's log is damage. A whole folder of another shard is still refused, and left alone.

And it is compared with the log, before anything is erased on its word:

- The census sums all rows, and compares that with the totals in the last batch (`gc/census.rs`). No pass and no release begins until it has passed.
- A pass that meets a row older than a write to its key stops.

In each case the keeper empties its store and refills it. A sector of the index that cannot be read now has the same effect. Before, the keeper
exited, and met the sector again at each start. A write that fails still stops it.

## No false alarm

Totals that were not exact would empty every keeper at its next start. The simulator now compares them with the rows each time that it checks a
state, through passes, `redeal`, compaction, crashes and starting over; the mutant `inexact-totals` shows that it would notice. `recover` opens the store that it has made, and so takes the census too.
Should they ever be wrong, a keeper that has just made its index from the log logs an error and goes on, so none starts over for ever.

## The tests

`TestMisplacedIndexTableLosesNoRecord`, `TestIndexHarmedUnderARunningLeader`, `TestUnreadableIndexIsRefilled`, and `crates/storage/store/tests/store/index.rs`.

## The cost

- The index's label has a new format.
- After a restart, a leader cleans nothing until its census has ended. The census now also runs in a store that has no large values.

Measured on 5 million rows in 217 MB of tables, as CPU time on a busy machine, and scaled to 250 million records (500 million rows, 18 GB), which was not run:

| | measured | scaled |
|---|---|---|
| the digests, on the disk and read at each start | 0.55 MB | 46 MB, and about as much memory |
| a start after a restore, or reading back what a merge wrote | under 0.07 s | one read of 18 GB: under 6 s of CPU, and 18 s at 1 GB/s |
| the census, beside other work | 1.5 s | 150 s |

## An independent attempt to break it

It broke twice.

- **A stray segment did what the table had done.** A sealed segment of another cluster was copied into one keeper's folder. It brings its own salt, and before the last
  checkpoint a start reads nothing. Cleaning took its rows for those of the true slots and trimmed them: 300 of 6,000 records were gone from all ten nodes.
  Now cleaning, watches, the collector and the scrub compare each entry that they read back with the cluster, shard and dealing that were applied, and the keeper starts over
  (`Mark::check_applied`). Tests: `TestStraySegmentLosesNoRecord` and `cleaning_does_not_trim_on_the_word_of_another_logs_segment`. It costs a lookup in memory for each entry.
- **A table that was wrong while a merge read it, and right again at its end, was adopted.** Now, if any table has been touched, the merge's output is compared with its
  inputs, through the files that were verified. Test: `a_merge_does_not_adopt_a_table_that_is_put_right_before_it_ends`. That costs one more read of both, in the first merge after a `chmod` or the
  like, which raises no alarm (`tables_that_are_touched_all_the_time_raise_no_alarm`). The tree is marked on the disk until the comparison has passed, so a crash in between counts as damage, and costs that keeper a refill
  (`a_crash_before_a_doubted_merge_is_compared_is_damage`, and the mutant `forget-a-doubted-merge`).

No false alarm was found by reading the paths of `redeal`, `recover`, a crash at each step of a tree's birth and removal, a copied folder and a full disk.

`TestABadSectorInATableOfTheIndexIsRepaired` fails every read of one byte in the middle of a table with `EIO`: at a start, under a client's read, and under writes that lead to a merge.
Each time the keeper reported damage, refilled its store and kept running. That needed no further fix.
