# A revision that was too large to send ended watches in silence (TB11)

**Found by** an independent check of the clients.

**How it showed.** Behind `grpc-proxy`, which always asks for `prev_kv`, a delete of 52 MB left a watch with no events and no end.

**Cause.** The cancellation had no `compact_revision`, and Go's client then closes the channel without an error.

**Fix.** It is cancelled as compacted, just after its start, so its client lists the keys again.

**Tests.** The test of that limit in `verify/scenarios/watch_limits_test.go` now checks the revision.

**Cost.** None.

**Still open.** If a client keeps its cancelled watch open, which Go's does not, the proxy joins a later watch of that range to the cancelled one, which then gets nothing (`TestALaterWatchBehindTheProxyGetsEventsAfterAHugeRevision`). Only a watch that is never cancelled would avoid that, and so pages that end within a revision. Leaving `prev_kv` out would mislead clients that need it.
