# One shard's pass could cost another its puts and its history (TE1)

**Who found it.** An independent check of [the fix for VA2](a-pass-cost-the-history.md), by reading.

**How it showed.** One run of `redeal` on two shards reached the quota over a minute after the smaller shard's pass had ended, and puts were refused. In the simulator that shard also loses its history.

**Cause.** `Shortage::judge` knew only its own shard's pass and gains, but shards share the quota and the disk.

**Fix.** Each store tells the machine's `Account` whether it is in a pass. A leader counts the pass of any shard on its machine as it does its own, and likewise the room that any of them frees.

**Tests.** `another_shards_pass_costs_no_history_and_no_put` in the simulator, `a_pass_is_known_to_the_other_shards_on_its_disk` in `store`, and the mutant `another-shards-pass-costs-the-history`.

**What is left.** With more than three keepers, a shard may share acceptors with one that its leader's machine does not have. That leader does not know of its pass, and keeps the history only while the acceptors gain room.
