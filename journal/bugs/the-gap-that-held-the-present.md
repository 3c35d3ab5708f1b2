# Clocks that had been ahead shut out every UUIDv7 (K142)

**Who found it.** An independent check of the known limits.

**How it showed.** After three ids from decades ago and 12 minutes of clocks a year ahead, right clocks' ids were refused.

**Cause.** The forgotten times keep three gaps. Those between the stray ids were wider than the one that held the present.

**Fix.** A gap's width is lessened by all the time after it, not only by the next span. So old gaps close first.

**Test.** `stray_ids_of_long_ago_do_not_close_the_gap_that_clocks_have_jumped_over`.

**What is left.** One wrong keeper is now [outvoted](a-leader-days-behind.md). If most keepers and a client jump ahead four times, for over 11 minutes each, three gaps cannot cover that. Any bounded number of gaps has such a case, since nothing says which of them holds the true time. `clocks_that_all_jump_ahead_again_and_again_shut_nobody_out_once_they_are_right` shows it, and is expected to fail.
