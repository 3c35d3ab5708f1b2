# UC2: the first of eight shards still take the reserve

**Who found it.** An independent check of [the fix for UB2](a-refill-of-several-shards.md).

**How it shows.** Keepers with eight shards and 100 MB of values come back empty on disks of 44 MiB. The first shards to have a leader refill into the reserve, and history is dropped. No present record is lost.

**Cause.** A shard whose log has not arrived counts as lacking nothing. So the first ones seem to fit, [with the reserve](values-that-fit-only-in-the-reserve.md).

**Test.** `a_refill_leaves_the_reserve_alone_if_another_shards_log_comes_late` in the simulator is expected to fail.
