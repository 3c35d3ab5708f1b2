# The Node example lost the id of a call with metadata (TH2)

**Found by** an independent check of the fixes to the clients.

**How it showed.** Puts that named their user were applied twice in an outage.

**Cause.** The example added the id by a default interceptor. A call's own interceptors, which are `etcd3`'s only way to pass metadata, replace the default ones. The retries went on.

**Fix.** gRPC's `callInvocationTransformer` adds it after the call's own.

**Test.** `TestEveryExampleCopesWithAnAwkwardKeeper`.

**Cost.** None.
