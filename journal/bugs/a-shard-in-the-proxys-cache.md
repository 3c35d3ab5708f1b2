# One shard's list was given for all shards, behind `etcd grpc-proxy` (TH1)

**Found by** an independent check of the fixes to the clients.

**How it showed.** After one client had listed a prefix in shard 1, a serializable list of all shards got only those records.

**Cause.** [The shard in `token`](shards-behind-grpc-proxy.md) narrowed a range. The proxy keeps each range's answer, a transaction's too, by its message alone.

**Fix.** A read whose shard is only in its token is answered just as it would be without one, or refused.

**Test.** `TestAListOfOneShardDoesNotGetIntoTheProxysCache`.

**Cost.** A shard cannot be listed through the proxy, as in 0.2.0.
