# A range over shards with a sort target and no order differed from etcd's (L6)

**How it showed.** Of 60 keys in four shards, a `serializable` range by value with no order and a limit of 3 gave other records than etcd, and than one shard.

**Who found it.** A tester of the clients, who compared 90 combinations of options with etcd.

**Cause.** In that case etcd sorts only the first keys, one more than the limit. Each shard did so with its own first keys.

**Fix.** The shards are asked for their first keys, and the first of all those are sorted.

**Test.** `TestARangeOverShardsSortsTheFirstKeysAsEtcdDoes`. The fix costs nothing.
