# One shard's pass may cost another its history (TE1, a lead)

**Who found it.** An independent check of [the fix for VA2](a-pass-cost-the-history.md), by reading.

**The suspicion.** `Shortage::judge` knows only its own shard's pass, but shards share the quota and the disk. So a shard whose own pass ended over 60 s before may take a shortage for real.

**What showed.** No run of `redeal` on two shards lost any history. One reached the quota late enough, and two puts were refused. The others reached it too early, or never.
