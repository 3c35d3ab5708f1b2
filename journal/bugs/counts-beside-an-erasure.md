# Counts were wrong beside an erasure (DK1, DK8)

**Found by** an independent check of storage.

**How it showed.** While commits stalled, a transaction counted deleted records (DK1). With no fault, one transaction got two counts for one range (DK8).

**Cause.** The counts are shared, and an erasure changes the past. A transaction that was ahead of them was checked only if the *committed* queue was busy. A snapshot that was behind them was never checked, though a recount gives past revisions new counts without the erased keys. And the check was made once for a request, not for each sum.

**Fix.** One rule, `Queue::agrees_with`, is checked under the counts' lock at each look: either both sides have seen the same edits, or the revision is no earlier than the last that either has edited. Otherwise the range is scanned. The applier publishes a batch's erasures and its revision together.
Asking for equal edits alone is also right, but a large erasure edits with every batch, and would have made present counts scan.

**Tests.** `erasure_mix::counts_and_watchers_agree_with_a_scan` is seeded, and failed at its first seed. Two mutants remove a half of the rule each.

**Cost.** One more lookup for each use of the counts.
