# A RangeStream sent erased records, and served a revoked client (TA2, TA3)

**Found by** an independent check of the core.

**How it showed.** At a keeper that was cut off or drained, a stream that had begun sent records that were erased meanwhile (TA2), and went on after `cert revoke` (TA3).

**Cause.** Only the first chunk was a confirmed read. The rest came from that keeper's store, however stale.

**Fix.** Each chunk is a confirmed read, which also brings the keeper's rights up to date. A stream that has begun tries for five seconds, so an election does not end it.

**Tests.** `TestAStreamEndsAtAKeeperThatIsCutOff`.

**Cost.** A round trip to a quorum for each chunk of some megabytes, beside the sending of the one before. That was not timed. A stream now ends if its shard has no leader for longer.
