# An independent check of membership

Someone who wrote none of it reviewed the changed tests, and wrote new ones in
`verify/scenarios/combined_test.go`.

## What it found

**Without `partition_depth`, a shard that has no quorum can hold up another.** A keeper remembers only
in memory which prefixes it has marked. After a restart its first put under `a/b/` waits for the shard
of `a/`, however old `a/b/` is. Those puts are refused with "no leader", and nothing is lost. It is older than the new
membership. With a depth the same test passed.

The proof that was forgotten lies in the put's own shard: a key that starts with `a/`, in any shard but
that of `a/`, can only have been written after the mark. So when a mark fails or takes 200 ms, the keeper
now asks the put's shard for such a key, and `TestWithoutADepthARestartedKeeperNeedsNoOtherShard` passes.
Saving the marks on the keeper's disk would not have helped a keeper that is rebuilt, or has never had
that put. A shard's very first key under a prefix still needs the prefix's shard.
