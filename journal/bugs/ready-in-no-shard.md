# A node in no shard was always ready (TJ4, TJ6)

**Who found it.** An independent check of keys, rights and the configuration.

**How it showed.** A drained keeper that reached nobody answered `no leader` to every call, and `/ready` said 200. So did a replaced acceptor.

**Cause.** Readiness looked for a shard in trouble, and found none.

**Fix.** Such an acceptor is not ready. Such a keeper is ready while it reaches a shard that serves.

**Test.** `erase_counts_on_no_drained_node_until_it_has_dropped_its_shards`.
