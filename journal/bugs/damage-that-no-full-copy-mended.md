# One bad bit in `erasures`, the head or the last entry refused `--full` too (BK17)

**Who found it.** An independent check of the backups.

**How it showed.** Every restore and every later backup was refused.

**Cause.** The writer needed all three, and there was one list of erasures.

**Fix.** The writer reads the erasures from the cluster, and goes on from the last sound entry. A restore falls back on the list in the entries.

**Test.** `TestARunMakesUpForAnyObjectThatThePlaceHasLost`. **Cost.** None.
