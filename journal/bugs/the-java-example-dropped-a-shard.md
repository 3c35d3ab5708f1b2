# Behind the proxy, the Java example dropped `blindlog-shard` (TH6)

**Found by** an independent check of the fixes to the clients.

**How it showed.** A Compact for shard 1 discarded shard 0's history.

**Cause.** The example made its token in an interceptor, and jetcd adds its builder's headers after every interceptor of ours.

**Fix.** A stream tracer's factory makes it, which gRPC gives the final headers.

**Test.** `TestEveryExampleCopesWithAnAwkwardKeeper`.

**Cost.** None.
