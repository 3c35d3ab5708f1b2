# K154: a long merge in memory looked like a hung disk

**Who found it.** [Measurements of a pass](../passes-over-headers.md#what-holds-it), in which the lead moved as a `redeal` of millions of records began.

**How it showed.** We ran `go run ./size -records 2000000` in memory, on four crowded cores. Every keeper's disk time jumped to between 0.6 and 1.6 s about a dozen times in two minutes, and once the leader gave way for a "slow disk".

**Cause.** A job that has not moved for 600 ms counts as a slow sync. The maintainer's job reported no progress, and includes the memtable's large merges, which only compute. Many small rows make those long, as in a load or a pass.
Each keeper has them at its own time, so an equal standby that was between two passed the trial.

**Fix.** A large merge reports a step for each 4,096 rows. A read or sync that hangs in the same job counts as before.
In the same run no disk time then went over 150 ms. The machine was less crowded by then; as crowded as that, the former build had two such jobs of over 600 ms in 40 s.

**Test.** `a_large_merge_reports_its_progress`.

**A wrong guess.** We suspected the jobs that judge a pass, which only a leader has. None took 400 ms.
