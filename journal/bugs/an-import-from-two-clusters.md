# With one wrong address, `import` took two etcds for shards (UP12)

**Who found it.** An independent check of the operator's tools.

**How it showed.** The command said "The source has several shards", and opened the new cluster with none or some of its 40 records.

**Cause.** Any two values of `cluster_id` passed for shards. Calls go to the endpoints in turn, so keys were listed at one cluster and fetched at the other.

**Fix.** The shards' ids are asked of one endpoint alone, and any later read that is answered with another id fails. That also covers an address that is down at first.

**Test.** `TestEndpointsOfTwoClustersAreRefused`. **Cost.** A few dozen more reads at the start.
