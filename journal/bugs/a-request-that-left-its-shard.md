# A request with `blindlog-shard` acted on another shard (AP4)

**Who found it.** An independent check of the clients.

**How it showed.** One read transaction, sent to each of four shards, counted a record four times. A put for shard 1 was written in shard 2. A transaction's range could not span the shard's partitions.

**Cause.** A transaction whose keys were not all in the named shard fell through to the usual routing, as did every put and delete.

**Fix.** A transaction always runs in the shard that it names. A request that may write is refused if any of its keys lies in another shard, also in a comparison, which would find nothing there.

**Test.** `TestARequestThatNamesAShardActsOnlyThere`. **Cost.** A program that sent the metadata with writes for other shards must leave it out.
