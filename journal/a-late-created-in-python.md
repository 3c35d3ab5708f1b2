# A Python watch got another patient's events (W1)

**How it showed.** With a client timeout of 2 s and no quorum for 3 s, creating the watch on `patient/1/` timed out. The next, on `patient/2/`, then got the events of `patient/1/` and never its own, and so on for each later watch. There was no error.

**Who found it.** A tester of the clients.

**Cause.** The `etcd3` package gives up on a watch after its timeout, but leaves the call open, and takes the next `created` for whichever watch is then waiting. etcd answers at once, with no quorum. A keeper waits for a read index, and answered late.

**Fix.** That package asks for one watch at a time. So if a `grpc-python` watch has waited over 100 ms, and the request for another has arrived behind it, the keeper ends the call with UNAVAILABLE instead of answering.
A late `created` with no request behind it is harmless, since the package cancels that watch.

**Cost.** A Python library that asks for several watches at once gets that error if one of them takes over 100 ms.

**What no server can see.** The package may give up and ask again while `created` is on the wire. It does the same to etcd on a slow link. After `WatchTimedOut`, make a new client.

**Test.** `TestAPythonWatchThatWasGivenUpIsNotTakenForTheNext`.
