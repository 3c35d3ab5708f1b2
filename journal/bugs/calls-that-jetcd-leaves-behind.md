# A Java client that had closed 512 watches got no more (W2)

**How it showed.** With no fault and one watch open at a time, each new call was refused with `no room for more calls with watches`, for as long as the connection lasted.

**Who found it.** A tester of the clients.

**Cause.** jetcd opens a call for each watch. To close one it cancels the watch and ends its side of the call, but never resets it. As etcd does, the keeper kept such a call for ever. Unlike etcd it counts 256 KiB for each, of a connection's 128 MiB.

**Fix.** A call whose client has sent its last request ends with its last watch. jetcd sends no cancellation if it is closed before it has had `created`, so a `grpc-java` call ends with its requests.
It ends with FAILED_PRECONDITION, which a closed watcher ignores.

**Cost.** Another Java client cannot end its side of a call and go on watching; it gets that error. A jetcd watch that is denied when it is created now ends with an error. Before, it asked again twice a second, and left a call behind each time.

**Test.** `TestCallsThatTheirClientHasClosedGiveBackTheirRoom`.
