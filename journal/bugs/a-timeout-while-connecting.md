# A Python watch that timed out while connecting passed its events on (W1)

**How it showed.** The keeper was paused as an `etcd3` client first called it, and the first watch timed out. If another Python thread was computing, each later watch got the events of the one before it, in 11 runs of 12.

**Who found it.** A tester of the clients.

**Cause.** Inferred, and not traced: until it has a connection, gRPC takes only the first request from the package's queue. The second then waits for the interpreter's lock, while C code answers
[the keeper's ping](a-late-created-in-python.md#on-a-slow-link) at once. So it arrived behind that answer, and looked like the request of a client that had had `created`.

**Fix.** No Python watch is created within 250 ms of its connection's first call, so such a request is seen in time and the call ends with UNAVAILABLE.
At first that time counted from the handshake. A tester of the fix stalled the link just after it, and mixed watches up again.

**Test.** `TestAPythonWatchThatWasGivenUpWhileConnectingIsNotTakenForTheNext`.

**Cost.** A new connection's first watch takes up to 250 ms longer to create. It misses no event by that, but a client's timeout must be longer.
When a call is ended so, a watch that `aetcd` had queued on it waits until its own timeout, or for ever if it has none.

**What is left.** A thread that is starved for longer still gets by. That is [the case that no server can see](a-late-created-in-python.md#what-is-still-open).
