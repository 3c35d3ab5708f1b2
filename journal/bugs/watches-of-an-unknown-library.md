# Behind a proxy, a watch skipped events or was denied in silence (K113a, K113b)

**Who found it.** An independent check of the known limits.

**How it showed.** With the user agent replaced, Node's `etcd3` missed ten puts, and Python's got no error for a denied watch.

**Cause.** An unknown agent got etcd's own answers.

**Fix.** Only Go's, tonic's and a call without any agent get those. For all others `created` is one below the start, ids differ between calls, and a refusal is both sent, which Node needs, and made the call's error, which Python needs.

**Test.** `TestAWatchOfAnUnknownLibraryIsAnsweredCautiously`.

**Cost.** One refused watch ends the others of such a call. A proxy that removes the agent altogether, or is written with grpc-go, still hides the library.
