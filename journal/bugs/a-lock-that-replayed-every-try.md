# A Lock with short tries and one id never got a free lock (TH7)

**Found by** an independent check of the fixes to leases and locks.

**How it showed.** After 40 tries of a second each across a WAN, every further one ran into its deadline.

**Cause.** Each try that is given up ends a round, and each later try went through all rounds from the first.

**Fix.** A try that finds the first round begun looks for the last (`elections/rounds.rs`). It asks which of 28 rounds' ids are known, side by side, with a command that stores nothing.

**Test.** `TestALockThatWasGivenUpOftenIsTakenInFewCommits`.

**Cost.** For a repeated try, a commit for each power of eight in the number of rounds. It takes effect at `upgrade`.
