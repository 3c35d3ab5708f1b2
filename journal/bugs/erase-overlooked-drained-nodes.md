# `erase` overlooked a drained node that was away (UP13)

**Found by** an independent check of the operator's tools.

**How it showed.** A keeper was down while `rebalance --drain` moved its shards. `erase` succeeded, though its disk still had them.

**Cause.** The command asked only each shard's present members.

**Fix.** `health/remains.rs` judges every node. One that is silent counts as away. A keeper reports the shards that it no longer runs and still has a folder of, and a former acceptor must hold no bytes.

**Tests.** `erase_counts_on_no_drained_node_until_it_has_dropped_its_shards`.

**Cost.** `erase` also fails while a listed node has never been started.
