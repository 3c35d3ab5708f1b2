# `etcd grpc-proxy --namespace` was not known as a proxy (TS1)

**Who found it.** An independent check of the fixes to the clients.

**How it showed.** Behind it, a watch that lost its right went silent, as did later ones of that key.

**Cause.** A keeper [knows the proxy](shards-behind-grpc-proxy.md) by its watch of `__lostleader`, and the namespace goes before that key.

**Fix.** Any key that ends so counts, with the proxy's start revision.

**Test.** `TestAKeeperWithoutASeatKnowsTheProxy`.
