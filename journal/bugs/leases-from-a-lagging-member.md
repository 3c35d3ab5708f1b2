# An import took its leases from an etcd member that lagged

**Found by** an independent check of the operator's tools.

**How it showed.** One of three members was behind a slow link. The import succeeded, and records under a new lease were deleted seconds later.

**Cause.** etcd lists the leases that the member has applied, with no confirmation.

**Fix.** A linearizable read goes first, on the same connection.

**Test.** `TestLeasesAreListedByAMemberThatIsCurrent`.

**Cost.** None.
