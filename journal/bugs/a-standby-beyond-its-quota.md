# K165: a standby passed its quota

**Who found it.** An independent check of the known limits.

**How it showed.** A standby with a quota and a reserve of 8 MiB each took all 48 MiB of live values, and said that it was low on space.

**Cause.** A quota held back only dead values. A standby that simply stopped [would never reach the deletes that make room](../a-standbys-quota.md#options).

**Fix.** A whole reserve above its quota, a standby goes on with the headers alone. It takes no uncommitted entries, drops the values of those that it is fed, and fetches none.
Once deletes have made room it fetches what it lacks. It also does so if no other keeper has both the values and room, since it may then be needed.

**Test.** `TestAStandbyKeepsToASmallQuotaAndRecoversAfterDeletes`.

**Cost.** Such a standby lacks values, so it is no spare for reads either.

## Leading alone, it dropped the history in vain

**Cause.** After a minute any shortage of the leader's cost history, in growing steps. Such a keeper is still low when all of it is gone.

**Fix.** While a keeper is away, the leader's quota costs no history if the shard's present records alone exceed it. Puts are refused either way.
Once deletes have brought the records under the quota, history goes as before, so deleting still makes room.
At first this held only while the disk itself had room, and an independent check showed that 1 MiB under the reserve then cost all history (UA2). Now such a disk costs what it lacks, as it would without a quota.

**Test.** `a_lone_keeper_whose_quota_is_too_small_for_the_records_keeps_the_history`, in the simulator, with the mutant `a-small-quota-costs-history`.

## What is still open

Records under `separate_value_bytes` lie in the headers, as the deletes do, so a standby must take them all. One that stopped would have to start over, and the cluster would have a copy less meanwhile.
`TestAStandbyKeepsToASmallQuotaWithRecordsInTheHeaders` shows it on real processes, and is expected to fail. The test of separate values is its control.
Shards that catch up together can also pass the limit by what the others have yet to write.

A leader knows only its own shard's history, and not what its records take in files and the index. So history still goes if the records are a little under the quota, or exceed it only with the other shards'.
