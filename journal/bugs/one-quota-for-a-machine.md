# One acceptor's second shard halved the others' quota (RC5)

**How it showed.** An empty shard moved onto one acceptor. At their next restart, six others were full, and took no delete.

**Who found it.** An independent search for bugs in 0acf3d4.

**Cause.** A quota was divided by the number of shards on the busiest machine of the role, and only when a shard was opened.

**Fix.** It is no longer divided. A machine's shards add up what they take in one `Account`, and the quota is for the sum, as a real disk would be.

**Test.** `TestAnotherAcceptorsShardsTakeNoneOfTheQuota`.

**Cost.** One shard can use up the quota for all on its machine. An acceptor's shards also share one reserve beyond the quota, where each had its own.
