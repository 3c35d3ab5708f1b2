# An independent check of membership

Someone who wrote none of it reviewed the changed tests, and wrote new ones in
`verify/scenarios/combined_test.go`.

## What it found

**Without `partition_depth`, a shard that has no quorum can hold up another.** A keeper remembers only
in memory which prefixes it has marked. After a restart its first put under `a/b/` waits for the shard
of `a/`, however old `a/b/` is. Those puts are refused with "no leader", and nothing is lost. It is older than the new
membership, and is not fixed. With a depth the same test passes.

    cd verify && go test ./scenarios -known-failures -run WithoutADepth
