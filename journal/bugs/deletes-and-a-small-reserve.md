# With a small reserve, a delete could be told to retry for ever

**How it showed.** Eight shards shared a reserve of 1 MiB on full acceptors. A delete of twenty long keys got `too many requests` for as long as it was sent, and so did a delete of just one.

**Found by** an independent check of [the shared reserve](one-reserve-for-many-shards.md), by reading, and then on real processes.

**Cause.** A command of up to 2 MiB that did not fit its shard's part of the room was told to wait for cleaning. But with no garbage there is no cleaning, and the part could be smaller than one key.

**Fix.** A node takes its reserve to be at least 1 MiB for each shard. A shard's part is then 128 KiB or more, which fits the delete of any one record.
A wider delete that does not fit gets `request is too large`, as those over 2 MiB always did, so its client knows to narrow it. A put that does not fit gets `database space exceeded`.

**Test.** `TestADeleteIsNotPutOffForEverByASmallReserve` failed in both ways before, and passes now.

**Cost.** A reserve under 1 MiB for each shard is raised. The default is enough for the most shards there can be.
