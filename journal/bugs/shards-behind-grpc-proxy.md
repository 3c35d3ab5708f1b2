# Behind `etcd grpc-proxy`, `blindlog-shard` was lost (TB2)

**Who found it.** An independent check of the clients.

**How it showed.** A Compact for shard 1 discarded shard 0's history. A watch of one shard got nothing.

**Cause.** As for [ids](ids-behind-grpc-proxy.md). The watch is then refused as spanning shards, and the proxy passes on no refusal, and no cancellation without a `compact_revision`.

**Fix.** The same, for all but watches. Reading a watch's shard from the token would be worse: the proxy merges watchers by range alone, so one would get another shard's events.

No answer suits both the proxy and Go's client, which calls anything with a `compact_revision` compacted. So a keeper knows the proxy's certificate by its watch of `__lostleader`, and tells the shards' other keepers (`etcd-api/watch/proxy.rs`).
A watch with that certificate and the proxy's options, if it is refused or denied for any reason, is cancelled as compacted.

**Tests.** `TestAnIDAndAShardPassTheProxyInTheToken` and `TestAWatchOfOneShardBehindTheProxyIsAnswered`.

**Cost.** The proxy drops the reason. A client learns it only by reading the range, or by watching at a keeper. A program with the proxy's certificate and options is answered the same way.
Until `upgrade`, and at a keeper without any seat, only that watch's own keeper knows the proxy.
