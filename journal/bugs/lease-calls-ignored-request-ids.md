# Grant and Revoke ignored request ids (K118b)

**Found by** an independent check of the admitted limits.

**How it showed.** A Grant that was sent twice made two leases. A Revoke that was sent again deleted the records of a later lease with that id.

**Cause.** Only the KV service read the id.

**Fix.** Both go through shard 0's ledger. The stored answer has the revoke's task, so a later try waits for the same end. It has no key's name.

**Test.** `a_grant_and_a_revoke_with_request_ids_are_applied_once`.

**Cost.** It takes effect at `upgrade`, since a leader of 0.2.0 cannot repeat such an answer.
