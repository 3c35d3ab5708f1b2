# Behind `etcd grpc-proxy`, `blindlog-shard` was lost (TB2)

**Who found it.** An independent check of the clients.

**How it showed.** A Compact for shard 1 discarded shard 0's history. A watch of one shard got nothing.

**Cause.** As for [ids](ids-behind-grpc-proxy.md).

**Fix.** The same, for all but watches.

**Test.** `TestAnIDAndAShardPassTheProxyInTheToken`.

**Still open.** The watch is refused as spanning shards, and the proxy passes on no refusal. Reading its shard from the token would be worse: the proxy merges watchers by range alone, so one would get another shard's events. `TestAWatchOfOneShardBehindTheProxyIsAnswered` is expected to fail.
