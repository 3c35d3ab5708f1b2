# One slow sync at the heir delayed the replacement of a slow disk

**Who found it.** An independent check saw `TestSlowLeaderIsReplacedByTheHealthyStandby/capped_disk` take 2.997 s of its 3, once in 24 runs. It usually takes 1.7 s.

**The cause.** That run left no log, so we printed each sample of ten runs on a crowded machine. The leader's disk had to be eight times as slow as a standby's *at each sample*, for a second.
A standby is remembered for four times the length of its longest job. So one sync of 100 ms at the healthy standby stopped the count for 0.8 s, and drained what had been counted.
The verdict came after 1.4 to 1.9 s. In the simulator, the write then took up to 2.5 s.

**The fix.** The second now runs from when the leader's disk is slow. It must then be eight times as slow as the best standby's *mean* over that second, and as the heir's present figure.
In the simulator the same syncs give 1.6 to 1.9 s. Four runs on real processes took 1.65 to 1.8 s.

**Test.** `one_slow_sync_at_the_heir_does_not_start_the_wait_again` in the simulator.

**What it cost.** The leader's delay needs to reach the ratio only at the end of the second, so the margin for equal disks is a little narrower.
With all three disks capped and four clusters on four crowded cores, the lead stayed in 12 runs of 12. A sync of 300 ms at the heir still holds the verdict back for as long as it is remembered.
