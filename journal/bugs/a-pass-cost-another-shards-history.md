# One shard's pass costs another its history (TE1, open)

**Who found it.** An independent check of [the fix for VA2](a-pass-cost-the-history.md).

**How it showed.** With shards, `redeal` near a quota discarded all history of a shard whose own pass had ended over 60 s before, and its puts were refused.

**Cause.** `Shortage::judge` knows only its own shard's pass, but shards share the quota and the disk.

**Fix.** None was tried yet.

**Test.** None yet. A first one, on a cluster of `dev` with values of 128 KiB, did not show it.
