# Behind `etcd grpc-proxy`, a cancelled watch gets later events (UG2)

**Who found it.** An independent check of the clients.

**How it showed.** A Node client's watch was cancelled as compacted, while another client watched that range. The next put reached the cancelled id, and the library ended the process.

**Cause.** The proxy keeps a cancelled watch, and joins it to a live one whose last header is not ahead of its own. A cancellation's header is [ahead of all](a-compacted-watch-in-the-proxy.md).

**Fix.** The Node example drops responses for a watch that is not open. The first try stalled the call at the first that it dropped, since nothing then asked for the next.

**Test.** `TestTheExamplesKeepTheirLeasesAndWatchesAndEndWithTheirClient`.

## What is still open

Without the example, Node's `etcd3` still ends its process. No header suits: by the proxy's source, a lower one joins the live watches to the cancelled one, and they would then miss events in silence. `TestACancelledWatchBehindTheProxyGetsNoEvents` is expected to fail.
