# Puts and locks succeeded after a Revoke that was given up (AP5)

**Found by** an independent check of the clients.

**How it showed.** The Revoke was applied after its deadline. TimeToLive said that the lease was gone, but another shard took puts under it for the rest of its TTL.

**Cause.** Only the client's call ended the copies, and the home forgot who had any.

**Fix.** A Revoke only stores that the lease is closing. The home's leader puts the copies in doubt, and then ends it.

**Test.** `leases_in_shards.rs`, with the mutant `lease-ends-before-its-copies-doubt`, and `TestALeaseEndsEverywhereAndInTheTrailThoughItsRevokeIsGivenUp`.

**Cost.** A lease does not end while a shard with a copy has no quorum. It takes effect at `upgrade`.
