# K165: a standby passes its quota (open)

**Who found it.** An independent check of the known limits.

**How it shows.** A standby with a smaller quota than the leader's takes all live values, and says that it is low on space. Shards that catch up together can also pass it by what they have in flight.

**Cause.** A quota holds back only dead values. Each shard is offered the same room.

**Why it is open.** No fix was tried. A standby that stopped at its quota [would never reach the deletes that make room](../a-standbys-quota.md#options), and would be no spare.

**Test.** `a_standby_takes_no_more_live_values_than_its_quota_and_its_reserve`, in `store`, covers the first case and is expected to fail.
