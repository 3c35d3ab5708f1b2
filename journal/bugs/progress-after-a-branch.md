# A watch that had come to span shards was told of progress (W3)

**How it showed.** A client watched the prefix `p/` in a cluster of several shards, put `p/below/c`, and then asked for progress. At a keeper that was catching up, it could be answered before the watch was cancelled.
An answer says that the watch has every write that was acknowledged before the request. This one would never have `p/below/c`, and the revision could be before other such writes in its own shard.
The revision itself was true: no event of the watch's own shard up to it was missing.

**Who found it.** A tester, by reading. The test then showed it on real processes.

**Cause.** The watch asks its shard for the present revision, and answers on reaching it. A refusal names none, which was taken for 0. The next page came from the tail, which may be some milliseconds behind, and so did not yet refuse.

**Fix.** A refusal ends the watch at once, after its rights are confirmed as for any other response (`etcd-api/src/watch/watcher.rs`).

**Test.** `TestAWatchThatHasComeToSpanShardsIsToldOfNoProgress`.

**Cost.** None.
