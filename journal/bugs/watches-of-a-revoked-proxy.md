# The watches behind a revoked `etcd grpc-proxy` ended in silence (TP9)

**Who found it.** An independent check of the clients.

**How it showed.** The proxy's certificate was revoked, and another issued. Its earlier watches were told nothing, and later ones of those ranges were joined to them.

**Cause.** A revoked certificate's whole call is denied. The proxy then ends its watches, and passes nothing on.

**Fix.** A call with the certificate of [a known proxy](shards-behind-grpc-proxy.md) is let in, and each of its watches is denied by itself, in the form that the proxy passes on.

**Test.** `TestTheWatchesOfARevokedProxyAreCancelled`.

## A proxy that was away (TW6)

A check of that fix paused the proxy while it was revoked and the keepers restarted. Its watches ended in silence again. Keepers know a proxy only in memory and for a minute, and the probe that would remind them was in a denied call too.

A denied call is now also let in if it begins with the probe. One that begins with a watch of the proxy's kind waits for that, for up to 2 s on a new connection. `TestTheWatchesOfAProxyThatWasAwayAtItsRevocationAreCancelled` shows it.

**Cost.** Any certificate that is not admitted can send the probe, and so keep a Watch call open until its connection is ended. It gets only denials, and their header is now empty, so it learns neither the cluster's id nor its term.

## The probe told the number of shards (UD3)

An independent check of TW6's fix sent the probe with a revoked certificate, and a `blindlog-shard` that was too high. The error named the highest shard, because that field was checked after the denied call had been let in.

Such a call now gets the same denials whatever shard it names. Denying the whole call instead would still have shown which numbers exist. If the certificate is admitted while the call is open, its first allowed watch ends the call with that error. `TestTheWatchesOfAProxyThatWasAwayAtItsRevocationAreCancelled` compares the denials.

A JSON call is never the proxy's, so it is denied whole again, with 403: `TestARevokedJSONClientDoesNotPassForTheProxy`. Neither fix costs anything.
