# Behind `etcd grpc-proxy`, `blindlog-shard` was lost (TB2, TP5)

**Who found it.** An independent check of the clients.

**How it showed.** A Compact for shard 1 discarded shard 0's history. A watch of one shard got nothing.

**Cause.** As for [ids](ids-behind-grpc-proxy.md). The watch is then refused as spanning shards, and the proxy passes on no refusal, and no cancellation without a `compact_revision`.

**Fix.** A keeper knows the proxy's certificate by its watch of `__lostleader`, and tells the shards' other keepers (`etcd-api/watch/proxy.rs`). One that has no seat, or whose connection is new, asks another, and gives that watch a moment to arrive.

- With several shards, a Compact is refused if its shard is only in `token`, or if it names none and has that certificate and the headers of Go's client.
- A watch with that certificate and the proxy's options, if it is refused or denied for any reason, is cancelled as compacted. No answer suits both the proxy and Go's client, which calls anything with a `compact_revision` compacted.

**Wrong guesses.** The first fix took a Compact's shard from `token`. But the proxy notes the revision of every Compact that succeeds, and then answers `serializable` reads of earlier revisions as compacted by itself, in every shard.
Reading a watch's shard from there would be worse: the proxy merges watchers by range alone, so one would get another shard's events.

**Tests.** `TestACompactBehindTheProxyCostsNoOtherShardItsHistory`, `TestAWatchOfOneShardBehindTheProxyIsAnswered` and `TestAKeeperWithoutASeatKnowsTheProxy`.

**Cost.** The proxy drops the reason for a cancellation. A Go program that shares the proxy's certificate is answered in the same ways. On a new connection, the cancellation of a watch with the proxy's options waits 2 s. A Compact without a shard waits 250 ms there, but [no longer that of etcd's own client](a-compact-waited-for-a-proxy.md).

## What is still open

Until `upgrade`, only the keeper that has the proxy's own watch knows it. The others must be told, and a keeper sends nothing that 0.2.0 cannot read until then. Keepers of 0.2.0 would behave as before in any case.
`TestEveryKeeperKnowsTheProxyBeforeTheUpgrade` is expected to fail, and the same test passes after the upgrade. 0.4.0 closed this by [leaving protocol 12](../leaving-protocol-12.md).
