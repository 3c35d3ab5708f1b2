# Node saw 0 for the cluster, the member and the term (L6)

**How it showed.** With npm's `etcd3`, every header had its revision, and 0 in its other fields. So a program could not tell which shard a revision belongs to.

**Who found it.** A tester of the clients.

**Cause.** The header went out twice: the ids in front, and the revision in the encoded answer. Protobuf says that the two are merged, but protobufjs keeps only the last.

**Fix.** The two go out as one field (`front` in `etcd-api/grpc.rs`). No record is copied for that.

**Test.** `TestAHeaderIsWholeWithoutMerging`.

**Cost.** None.
