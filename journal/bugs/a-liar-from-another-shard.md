# `declare-lost` went ahead beside a liar that was caught in another shard

**How it showed.** With four shards on four keepers, the one keeper that had caught a liar had no seat in the shard that waited. `status` named the liar, and still suggested `declare-lost`.
The command succeeded, and an acknowledged write was dropped.

**Who found it.** A tester of [the fix for K21](declaring-lost-beside-a-known-liar.md).

**Cause.** That fix asked only the waiting shard's keepers, and only about that shard.

**Fix.** A keeper's status lists the liars that it has caught or been told of. `status` and the command count those of every keeper and every shard, and a keeper that is given a declaration counts those of all its own shards.

**Test.** `TestNothingIsDeclaredBesideALiarThatWasCaughtInAnotherShard` fails without the fix.

**Cost.** One more field in a keeper's status.
