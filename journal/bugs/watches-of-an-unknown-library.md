# Behind a proxy, a watch skipped events or was denied in silence (K113a, K113b)

**Who found it.** An independent check of the known limits.

**How it showed.** With the user agent replaced, Node's `etcd3` missed ten puts, and Python's got no error for a denied watch.

**Cause.** An unknown agent got etcd's own answers.

**Fix.** Only tonic, the JSON gateway and etcd's client for Go, which sends `client-api-version`, get those. For all others `created` is one below the start, ids differ between calls, and a refusal is both sent, which Node needs, and made the call's error, which Python needs.

A call with no agent or plain grpc-go's may be a proxy's, or a program's that [expects the present revision](created-below-a-write.md). It gets that if the watch has no backlog, which suits both. [`etcd grpc-proxy`](shards-behind-grpc-proxy.md) gets one below the start.

**Tests.** `TestAWatchOfAnUnknownLibraryIsAnsweredCautiously` and `TestCreatedIsBelowTheBacklogOfAWatchThatMayHaveComeThroughAProxy`.

**Cost.** One refused watch ends the others of such a call. Looking for a backlog takes a small page.
