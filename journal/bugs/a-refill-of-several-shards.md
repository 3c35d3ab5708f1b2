# UB2: the refills of several shards took the reserve, and the history

**Who found it.** An independent check of [the fix for K144](no-keeper-with-room-for-the-values.md).

**How it showed.** Keepers with four shards came back empty on disks too small for all values. They refilled through the reserve, and within 6 s dropped the history.

**Cause.** Each shard compared only its own missing values with the disk's free space. Each would have fitted alone, so none stopped above the reserve.

**Fix.** Each shard posts what it lacks to the machine's account, and goes by the sum. Each then asks only for its part of the room: without that, their pages together still took 6 MiB of a reserve of 16.

**Test.** `a_refill_leaves_the_reserve_alone_if_the_values_of_all_shards_do_not_fit` in the simulator.

**Cost.** On such a disk all shards that lack values refuse puts, though some might have fitted. A shard's lack counts only once its log has begun to arrive.
