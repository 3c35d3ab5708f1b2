# Keepers filled their disks with their own index (ST2)

**How it showed.** Three keepers were low on space, and clients retried their puts. Within minutes all three ended with `the disk is full`,
and so did every later start.

**Who found it.** An independent search for bugs in 0acf3d4.

**Cause.** The reserve allowed for one more index. But low space starts a pass, which builds a second index, while the old tree is merged into
a third. Nothing slowed the pass or put off a merge, a full disk in a merge was fatal, and each start began the same merge.

**Fix.** One account for each disk, across its shards (`store/src/space.rs`). It holds what each index is owed: room for two copies and one merge,
less what it already takes. A pass spends just that, so it brings the disk no nearer to any limit.

- The leader's own room holds clients and rations the pass, [as the acceptors' does](deletes-on-full-acceptors.md).
- A merge waits until it fits, watches the disk as it goes, and is given up and cleared away at the last quarter of the reserve. Merging the whole
  old tree may use only what puts could. While merges wait, checkpoints go on, since it takes them to finish the pass.
- The flusher and the checkpoints wait when their next write does not fit. A standby with an eighth of its reserve left takes no more, and starts over
  once the leader has trimmed past it. Entries that it has yet to write count: the simulator showed a standby that could not write as far as its
  checkpoint, and so could not trim.
- If a write finds the disk full all the same, the keeper opens its store again a second later.

**The reserve at 2 TB and 250 million records.** The index is 18 GB, so 37 are set aside for it: 18 for the old tree, 18 for the young one, and 1 GiB for
the largest merge of a level (eleven tables of 64 MiB). Rows that wait for a checkpoint count as if they were saved. Clients are held with 512 MiB left beyond that, and the
leader stops at 128 MiB. In between, the log needs the same 184 MiB as on an acceptor, of 384. After a start the census keeps the log from being trimmed
for some minutes. A pass then pauses when it has used the room, and goes on after the census.

**Tests.** `TestRetriedPutsDoNotSpendTheKeepersReserve`, `TestDeletesDoNotSpendTheKeepersReserve`, `TestDeletingLongKeysMakesRoomInTwoShards`,
`TestNodesWithoutAByteFreeKeepRunningAndStartAgain`, and in the simulator `story::full_disks`.

**Cost.** Up to 1 GiB more is set aside for each shard. In the tests' 1 GiB that is a sixth of the records: 1.2 million fit, not 1.45. On a nearly full disk the old tree is not merged, so
deleted keys stay in it until the next pass ends. The flusher asks for the free space before each write.

## An independent attempt to break it

**Deletes starved on a critical disk.** `TestDeletesDoNotSpendTheKeepersReserve` failed again, after 520,000 deletes, with passes of half a minute or so one after another.
Deletes had run far ahead of the sweep of history. Clients and the sweep were both held during a pass, and the sweep made the garbage for the next
in the first milliseconds after it. So a client that retried every 100 ms hardly ever met the gap, and each pass freed only one segment.

Now each has a budget of its own in every pass (`store/src/pass_budget.rs`): a 128th of the reserve for clients, in commands of up to 2 MiB, and a 32nd for the sweep.
With two passes' worth unfreed that is about 90 MiB more by default, of the 200 that a keeper had to spare. An acceptor had 72, beside the unused part of its sixteenth.
Both are still held when only an eighth of the reserve is left for the pass. The test then passed in each of its runs, and
`history::on_a_critical_disk_deletes_are_slowed_but_get_through_in_every_pass` shows it without processes. A delete could still wait for one whole pass, until [the budget was spread over it](a-delete-that-waits-a-whole-pass.md).

**What an index is owed** is only just enough. In the failed run a standby's merge once reached the last quarter of the reserve. It was given up, as it should be, and the standby kept up.
The estimate also counts a merge in progress twice, so puts are refused for a moment while there is room.

By reading only: a shard that leaves takes its claim off the account. After a start the census delays the pass, and so the next budget, until it ends.

**At the default sizes** ([the run](deletes-on-full-acceptors.md#at-the-default-reserve-and-segment-size)) an index was owed about 440 MiB when puts were refused, and the passes that followed took 325 of them.
So the estimate was left as it is. Where it falls short, a merge is put off and nothing else happens.

The arithmetic above is for one shard. With more, [the budgets are divided](one-reserve-for-many-shards.md), and each index is owed its own room.
