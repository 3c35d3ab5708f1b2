# Inherited erasures outlived an abandoned restore, and missed a repeated one (BK19, BK4)

**Who found it.** An independent check of the backups.

**How it showed.** Another cluster's erasure took a patient out of the next restore. A second try kept a patient who had been erased since the first.

**Cause.** They were handed down as ordinary erasures before the load, on the first try only, and were no part of its origin.

**Fix.** They are a step of the load, unseen until it finishes, and cleared with it. The origin counts them. After its last record a restore asks again, and removes what has been erased meanwhile. A load waits for an erasure that is under way.

**Test.** `inherited_erasures_come_with_the_finish_and_go_with_the_load`, `TestARestoreThatIsRunAgainLeavesOutWhatWasErasedMeanwhile`. **Cost.** An empty cluster that 0.2.0 made needs `upgrade` before it takes a backup with erasures.
