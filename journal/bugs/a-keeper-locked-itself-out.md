# TA4: a keeper exited when a shard came back to it during a long read

**Who found it.** An independent check of the core.

**How it showed.** A keeper with an open RangeStream was paused, drained, and given the shard again in another place. It woke, and exited with `another process is using the store's folder`.

**Cause.** A change of place starts the shard's keeper anew, and that locked the folder anew. The stream's reader still held the first lock.

**Fix.** The shard's manager keeps the locked folder until it erases it, and each keeper opens the store in that.

**Test.** `a_keeper_takes_another_place_while_a_client_still_reads_from_its_store`, in `keeper-server`.

**Cost.** The store keeps its tuning across a change of place, as it does until a restart otherwise.
