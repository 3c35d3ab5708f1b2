# A backup whose end was in the future restored wrong times (TI2, TI3)

**Who found it.** An independent check of the operator's tools.

**How it showed.** One run had most keepers' clocks a day ahead, or was 0.2.0's with its own ahead. With all clocks right again, `restore --at` succeeded for a day and lacked every later write. The first form came with [the fix of BK1](a-backup-after-a-clock-ahead.md).

**Cause.** A backup's dates never go back, since plans bisect by them. So every change got the one date in the future.

**Fix.** Dates still only rise, but may run ahead of the clocks. Each entry lists the setbacks, and `setbacks.rs` turns dates into times and back. The times from the last end before the step up to the step are refused: the clocks may have jumped anywhere in them.

A clock that was ahead and is put right looks just like one that was right and falls behind. So to let the later showing of a time win would give wrong answers in the second case, and to drop the earlier one would prune too soon. The later one wins only while the earlier ends in the future.

**Test.** `TestTimesAreRestoredRightlyAfterARunWithAllClocksAhead`, and those in `setbacks.rs`.

**Cost.** If most keepers' clocks are behind during a run, the times that they show again can no longer be restored. Before, they could.
