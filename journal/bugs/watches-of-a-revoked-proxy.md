# The watches behind a revoked `etcd grpc-proxy` ended in silence (TP9)

**Who found it.** An independent check of the clients.

**How it showed.** The proxy's certificate was revoked, and another issued. Its earlier watches were told nothing, and later ones of those ranges were joined to them.

**Cause.** A revoked certificate's whole call is denied. The proxy then ends its watches, and passes nothing on.

**Fix.** A call with the certificate of [a known proxy](shards-behind-grpc-proxy.md) is let in, and each of its watches is denied by itself, in the form that the proxy passes on.

**Test.** `TestTheWatchesOfARevokedProxyAreCancelled`.

**Cost.** That certificate still sees the header of those denials: the cluster's id and its term.
