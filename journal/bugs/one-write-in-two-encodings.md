# One write in two encodings was called a different request (AP14)

**Who found it.** An independent check of the clients.

**How it showed.** A transaction that compares a range was sent as JSON, and again over gRPC with the same id. It got `already used for a different request`, for which the manual says to use a new id.

**Cause.** The id was stored with a hash of the bytes as they came, and libraries order fields differently.

**Fix.** The hash is of the decoded request, encoded again. That alone would cause the same error during an upgrade, since 0.2.0 stores and looks for the other hash. So where the two
differ, a keeper tries both, and stores the new one only once the cluster is upgraded.

**Test.** `TestAWriteIsTheSameRequestInAnyEncoding`. **Cost.** One more copy of each write that has an id.
