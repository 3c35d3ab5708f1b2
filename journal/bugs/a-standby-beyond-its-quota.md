# K165: a standby passed its quota

**Who found it.** An independent check of the known limits.

**How it showed.** A standby with a quota and a reserve of 8 MiB each took all 48 MiB of live values, and said that it was low on space.

**Cause.** A quota held back only dead values. A standby that simply stopped [would never reach the deletes that make room](../a-standbys-quota.md#options).

**Fix.** A whole reserve above its quota, a standby goes on with the headers alone. It takes no uncommitted entries, drops the values of those that it is fed, and fetches none.
Once deletes have made room it fetches what it lacks. It also does so if no other keeper has both the values and room, since it may then be needed.

**Test.** `TestAStandbyKeepsToASmallQuotaAndRecoversAfterDeletes`.

**Cost.** Such a standby lacks values, so it is no spare for reads either.

## What is still open

Records under `separate_value_bytes` lie in the headers, as the deletes do, so a standby must take them all. `a_standby_takes_no_more_small_records_than_its_quota_and_its_reserve`, in `store`, is expected to fail.
Shards that catch up together can also pass the limit by what the others have yet to write.
