# A keeper that was cut off kept its waiters and observers (TH8)

**Found by** an independent check of the fixes to leases and locks.

**How it showed.** A Campaign and an Observe got neither an answer nor an error for a minute, while the cluster served. The waiter's key blocked every other candidate.

**Cause.** Since [a waiter outlasts an outage](a-failed-lock-was-held.md), it repeated its reads for ever, also where another keeper could have answered.

**Fix.** Both end as a watch does: after three silent seconds, if the shard may answer elsewhere. The waiter is told that its outcome is unknown, so it asks another keeper, and finds its key there.

**Test.** `TestAKeeperThatIsCutOffSendsItsWaitersAndObserversAway`.

**Cost.** Waiters share one more read every two seconds.
