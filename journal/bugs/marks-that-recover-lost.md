# After `recover`, a range passed over a record (H2, D10)

**How it showed.** In a cluster with shards and no `partition_depth`, the acceptors' folders were copied one shard after the other while clients wrote. In the recovered cluster, a range over `p5/` succeeded and left out `p5/notes/1`, which a point read returned.

**Who found it.** A tester of the operator's tools.

**Cause.** Such a range is refused because `p5/` is marked as a branch, in its own shard, before the key is written in another. `recover` cuts each shard's log by itself, so it kept the key and not the mark.

**Fix.** `recover` lists the branches above every salvaged key, deleted ones too, and then writes each mark that is missing (`recover/branches.rs`). A mark takes no revision.

**Test.** `no_range_passes_over_a_key_whose_mark_was_in_an_older_copy_of_another_shard`, in `blindlog/tests/cli/recover.rs`.

An independent check repeated the recipe, also with a site key, and recovered the new cluster once more. It found nothing, but was short. A trial with three shards and trimmed logs passed too.

**Cost.** For such a cluster only, `recover` reads all keys once more, and holds the names of the branches in memory.
