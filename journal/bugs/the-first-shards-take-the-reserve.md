# UC2: the first of eight shards still take the reserve

**Who found it.** An independent check of [the fix for UB2](a-refill-of-several-shards.md).

**How it shows.** Keepers with eight shards and 100 MB of values come back empty on disks of 44 MiB. The first shards to have a leader refill into the reserve, and history is dropped. No present record is lost.

**Cause.** A shard whose log has not arrived counts as lacking nothing. So the first ones seem to fit, [with the reserve](values-that-fit-only-in-the-reserve.md).

**Test.** `a_refill_leaves_the_reserve_alone_if_another_shards_log_comes_late` in the simulator is expected to fail.

## An attempt that was not kept

[The attempt for UD4](values-that-fit-only-in-the-reserve.md#an-attempt-that-was-not-kept) made the first shards fit above the reserve. The test above then passed, so it covers only part of this bug: the simulator has one shard, and the other's log takes no room.

On real processes one run kept the history, without the attempt's third part. One with it lost 18 of 24 old revisions. One keeper ended 0.7 MiB into its reserve, and the others 4 MiB above theirs.
We did not find what took that room. A shard that is predicted to fit has no limit on its pages, and the logs that arrive later bring values that no limit covers.

Not tried: refill no shard until each shard of the disk has its log. One shard without a leader would then hold up the others' repair.
