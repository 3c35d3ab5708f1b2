# Restores misjudged an erasure that was done in only some shards (BK11, K124)

**Who found it.** An independent check of the backups, and one of the admitted limits.

**How it showed.** After an interrupted `erase`, `restore --prefix` deleted later records. From a backup that ended during an erasure, 34,880 of 40,000 erased records came back.

**Cause.** Shards listed only finished erasures. So a part that was under way looked like one that never began, and each restore guessed differently.

**Fix.** `transfer::Erasures` is the one account. Shards also list what is under way, and a backup asks all of them whenever one has news. A part counts in exactly its own shard. The destination's parts take the keys of their shard there.

**Test.** `TestAnErasureCountsInExactlyTheShardsWhereItHasBegun`. **Cost.** With a keeper of 0.2.0, the backup waits for an erasure to end before it reaches a later time.
