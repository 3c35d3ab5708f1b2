# A Python watch got another patient's events (W1)

**How it showed.** With a client timeout of 2 s and no quorum for 3 s, creating the watch on `patient/1/` timed out. The next, on `patient/2/`, then got the events of `patient/1/` and never its own, and so on for each later watch. There was no error.

**Who found it.** A tester of the clients.

**Cause.** The `etcd3` package gives up on a watch after its timeout, but leaves the call open, and takes the next `created` for whichever watch is then waiting. etcd answers at once, with no quorum. A keeper waits for a read index, and answered late.

**Fix.** That package asks for one watch at a time. So if a `grpc-python` watch is not yet created, and the request for another has arrived behind it, the keeper ends the call with UNAVAILABLE instead of answering.
A late `created` with no request behind it is harmless, since the package cancels that watch.

At first that held only for a watch that had waited over 100 ms. A tester of the fix paused the keeper, or held up the link, so that both requests came together with no wait that the keeper saw.

**Cost.** A Python program that asks for several watches at once on one call gets that error. With `grpc-python-asyncio` it does only if one of them takes over 100 ms.

**Tests.** `TestAPythonWatchThatWasGivenUpIsNotTakenForTheNext` and `TestAPythonWatchThatWasGivenUpUnseenIsNotTakenForTheNext`.

## What is still open

The keeper may answer before the second request has reached it: `created` is then on the wire, or that request is. The tester's link that stalls for 3 s still shows it, as it does against etcd.
From the messages alone, that cannot be told from a client that has had `created` and then asks for another watch, which must be served. After `WatchTimedOut`, make a new client.

An HTTP/2 ping just before each `created` would narrow it: a request that arrives before the ping's answer was sent too early, and the call could end before any event. That was not tried.
`TestAPythonWatchThatWasGivenUpOnASlowLinkIsNotTakenForTheNext` is expected to fail.
