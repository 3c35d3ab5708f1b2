# Each shard could spend a machine's whole reserve

**How it showed.** Eight shards on acceptors with the least reserve, 8 MiB, were each sent a record of 1.5 MB at the same moment. A log stopped, and not even a delete got through.

**Who found it.** A reading of the fix for ST1.

**Cause.** The reserve is a machine's, but each leader took all of it for its own: the quarter of the room that it may propose in a heartbeat, the half that one command may write,
and the budgets of [a pass on a critical disk](keepers-filled-by-their-index.md#an-independent-attempt-to-break-it). Besides, a command of up to 2 MiB was let in however little room there was,
and an eighth of the least reserve is 1 MiB. The acceptors then turned away slots that had been proposed.

**Fix.** All three are divided by the number of the cluster's shards, which unlike a machine's share of them never changes. A command of up to 2 MiB that does not fit its shard's part is refused:
with `database space exceeded`, or on a critical disk with `too many requests`.

**Tests.** `TestShardsDoNotEachSpendTheWholeReserve` and `pass_budget::tests::all_shards_together_spend_what_one_would` failed before, and pass now.

**Cost.** On a critical disk each shard's deletes get only its part of the budget, even if the others are idle. With less than 16 MiB of reserve for each shard, a command of under 2 MiB can be refused
on a nearly full disk, a delete included. By default that takes over 64 shards. Such a delete was told to retry for ever, which [was fixed later](deletes-and-a-small-reserve.md).

## A leader rebuilt values onto a full disk

A leader that lacks values rebuilds them from the acceptors, and did so whatever its free space. Its write then failed, as those of the machine's other shards would.
Now it waits with a sixteenth of the reserve left. That is less than a standby leaves, so a leader on a nearly full disk can still repair a few values, and serve reads.

`story::full_disks::a_leader_rebuilds_no_more_values_than_its_disk_takes` failed before with `the disk is full`, and passes now. This was not run on real processes.
