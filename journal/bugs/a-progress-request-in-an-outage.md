# A progress request was dropped by a short outage (W3)

**How it showed.** A request that was sent during an outage of 3.3 s was never answered, though its call stayed open and later had events.

**Who found it.** A tester of the clients.

**Cause.** A watch marked the request as seen, and then asked its shard for the present revision, which failed.

**Fix.** It is marked only once the shard has answered (`etcd-api/src/watch/watcher.rs`).

**Test.** The second half of `TestAWatchOnAStuckShardHoldsUpNoOtherWatch`.

**Cost.** None.
