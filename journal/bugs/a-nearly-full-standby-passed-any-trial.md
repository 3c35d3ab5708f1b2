# A nearly full standby passed any trial of its disk (K154)

**Who found it.** It was admitted when [the ranking](../one-ranking.md#what-is-left) was written.

**How it showed.** By reading: among equal keepers in the last quarter of their quota, or near their reserve, the lead could move although the load was what slowed the leader.

**Cause.** Such a store wrote one block where its probe asked for megabytes, and the keeper counted them all as carried.

**Fix.** The probe's file takes 512 KiB and counts toward no quota. So the padding is now left out only within 1 MiB of the reserve, where puts are about to be refused.

**Test.** `a_store_that_is_near_its_quota_writes_all_of_a_probe`.

The lead also moved as a `redeal` began. That had [another cause](a-merge-that-looked-like-a-hung-disk.md).
