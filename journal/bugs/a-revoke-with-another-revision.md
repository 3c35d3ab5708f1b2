# A repeated Revoke got another revision (TH3)

**Found by** an independent check of the fixes to leases and locks.

**How it showed.** A lease had keys in two shards. Its Revoke was sent again with its id, and got the present revision.

**Cause.** Only the closing was kept under the id. Each try then finished it again.

**Fix.** The first try that has finished stores shard 0's revision under a second id.

**Test.** `TestARevokeWithKeysInAnotherShardGetsItsFirstAnswerAgain`.

**Cost.** One more commit for such a Revoke. Its revision can be later than that of its deletes.
