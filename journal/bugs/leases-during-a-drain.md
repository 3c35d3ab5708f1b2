# Ended leases kept their keys while a shard moved off its leader (TA1)

**Found by** an independent check of the core.

**How it showed.** During `rebalance --drain` of the keeper that led shard 1, keys there outlived their lease until the move ended.

**Cause.** The leader looked for its copies through `Host::keeper`, which hides a keeper that is leaving.

**Fix.** It uses every keeper that runs on the machine.

**Test.** `TestLeasesEndWhileTheirShardsLeaderIsDrained`.

**Cost.** None.
