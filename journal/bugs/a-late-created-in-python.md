# A Python watch got another patient's events (W1)

**How it showed.** With a client timeout of 2 s and no quorum for 3 s, creating the watch on `patient/1/` timed out. The next, on `patient/2/`, then got the events of `patient/1/` and never its own, and so on for each later watch. There was no error.

**Who found it.** A tester of the clients.

**Cause.** The `etcd3` package gives up on a watch after its timeout, but leaves the call open, and takes the next `created` for whichever watch is then waiting. etcd answers at once, with no quorum. A keeper waits for a read index, and answered late.

**Fix.** That package asks for one watch at a time. So if a `grpc-python` watch is not yet created, and the request for another has arrived behind it, the keeper ends the call with UNAVAILABLE instead of answering.
A late `created` with no request behind it is harmless, since the package cancels that watch.

At first that held only for a watch that had waited over 100 ms. A tester of the fix paused the keeper, or held up the link, so that both requests came together with no wait that the keeper saw.

**Cost.** A Python program that asks for several watches at once on one call gets that error. At first `grpc-python-asyncio` [was spared](a-cancelled-asyncio-task.md).

**Tests.** `TestAPythonWatchThatWasGivenUpIsNotTakenForTheNext` and `TestAPythonWatchThatWasGivenUpUnseenIsNotTakenForTheNext`.

## On a slow link

The keeper could still answer before the second request had reached it: `created` was then on the wire, or that request was. The tester showed it with a link that stalled for 3 s.

**Fix.** For `grpc-python`, an HTTP/2 ping goes just ahead of each `created`, and the watch begins only once it is answered (`etcd-api/src/receipt.rs`).
A request for another watch that arrived ahead of that answer was sent before the client had `created`, so the call ends with UNAVAILABLE, before any event. A request behind the answer is served, even if both came in one packet.

**Cost.** Such a watch's first event comes a round trip later. Its `created` may wait for a ping that is already out.

**Tests.** `TestAPythonWatchThatWasGivenUpOnASlowLinkIsNotTakenForTheNext` and `TestPythonWatchesThatAreMadeInTurnAreAllServed`.
The real package was run with a timeout of 1 s, through links that were slow or stalled in either direction or both. Before, 30 of 40 cases gave a watch another's events; now those 30 end in an error, and the other 10 are right.
It also made 5,000 watches with no failure, from one thread and from several, on a jerky link and among large events.

## The ping waited for a congested link

A tester of that fix found that after one slow ping, no other went out while the keeper's own link was congested. A Python call's `created`, and all its events behind that, waited as long: 15 s with slow acceptors.
A ping that is wanted now ends that wait. The test is `a_call_that_wants_a_ping_does_not_wait_for_our_link_to_recover`.

## What is still open

gRPC answers a ping by itself, while the package takes responses on the thread that also runs its callbacks. If a callback runs for longer than the timeout, the package gives up on a `created` that is already in its process, and takes it for the next watch.
The keeper then sees just what it sees of a client that has had `created` and later asks for another watch, which must be served. So no server can fix this.
The same holds if the client's process is paused at that moment, or if `created` is held up after its ping has got through. Keep callbacks short, and after `WatchTimedOut`, make a new client.

`TestAPythonWatchThatWasGivenUpDuringACallbackIsNotTakenForTheNext` is expected to fail.
