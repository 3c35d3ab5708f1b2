# A cancelled task gave later `aetcd` watches another patient's events (W1)

**How it showed.** Three tasks each made a watch with `aetcd` 1.0.0, and the first was cancelled within 10 ms. Each later watch got the events of the one before it, with no error. A link that stalled for 3 s did the same. etcd 3.4 does so too, in a narrower window.

**Who found it.** A tester of the clients.

**Cause.** Like [`etcd3`](a-late-created-in-python.md), that package takes a late `created` for whichever watch is then waiting. That fix spared `grpc-python-asyncio` unless a watch had waited 100 ms, and sent it no ping. But a task can be cancelled at any moment.

**Fix.** Both of Python's user agents are treated alike (`etcd-api/src/watch/library.rs`). The clock that told them apart is gone.

**Test.** `TestAnAsyncioWatchThatWasCancelledIsNotTakenForTheNext`.

**Cost.** An asyncio program that asks for several watches at once on one call gets UNAVAILABLE. `aetcd` asks in turn, and `etcd3aio` and `etcetra` have a call for each watch. The first event comes a round trip later.

What [no server can see](a-late-created-in-python.md#what-is-still-open) remains: a task that is cancelled once `created` is in its process.
