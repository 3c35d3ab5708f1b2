# A revision that was too large to send ended watches in silence (TB11)

**Found by** an independent check of the clients.

**How it showed.** Behind `grpc-proxy`, which always asks for `prev_kv`, a delete of 52 MB left a watch with no events and no end.

**Cause.** The cancellation had no `compact_revision`, and Go's client then closes the channel without an error.

**Fix.** It is cancelled as compacted, just after its start, so its client lists the keys again.

**Tests.** The test of that limit in `verify/scenarios/watch_limits_test.go` now checks the revision.

**Cost.** None.

## A later watch got nothing

If a client kept its cancelled watch open, which Go's does not, the proxy joined a later watch of that range to the cancelled one. It joins none to a watch whose last header is ahead. So to [the proxy](shards-behind-grpc-proxy.md), a cancellation that etcd would not have made has the highest revision in its header.
etcd's own cancellations as compacted have no real revision there either. `TestALaterWatchBehindTheProxyGetsEventsAfterAHugeRevision` tests it. Leaving `prev_kv` out instead would mislead clients that need it.
