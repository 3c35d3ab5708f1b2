# One denied watch silenced a client's watches on healthy shards (H3)

**How it showed.** While shard 0 had no quorum, Go's client asked for a watch on a key that it may not read. Its working watch on shard 1 then heard nothing, and had no error.

**Who found it.** A tester of the clients.

**Cause.** A denial was confirmed with shard 0 alone. That failed and ended the call, and the client asked for the same watch first on each new one.

**Fix.** Any shard confirms a denial, of any request (`etcd-api/src/rights.rs`). A command that changes rights waits for every shard, so each can tell of all that have returned. Status was already confirmed in that way.

**Test.** The second half of `TestAWatchOnAStuckShardHoldsUpNoOtherWatch`.

**Cost.** A denial asks every shard for a read index, which denials share. Until an `apply` that grants a right has succeeded, a keeper may still deny it. A tester of this fix saw that last as long as a cut that had made `apply` fail.
