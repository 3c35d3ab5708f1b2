# Clocks that had been ahead shut out every UUIDv7 (K142)

**Who found it.** An independent check of the known limits.

**How it showed.** After three ids from decades ago and 12 minutes of clocks a year ahead, right clocks' ids were refused. So they were after most keepers and a client had jumped ahead four times.

**Cause.** The times of forgotten ids were kept as four spans, since every write copies them. The gap that held the present was merged away, and nothing says which gap that is.

**Fix.** Rows of their own have a bit for each minute in which a forgotten id was made (`records/ids/minutes.rs`). They are read only for an id that the spans would refuse, so no gap is ever lost. That begins at `upgrade`, since a leader of 0.2.0 would forget ids without noting them.
Until then the spans decide alone, and old gaps close first.

**Wrong guess.** That any bounded memory has such a case. The calendar is bounded too: all minutes up to 2100 take 9 MB.

**Tests.** `clocks_that_all_jump_ahead_again_and_again_shut_nobody_out_once_they_are_right`, `an_id_that_was_forgotten_around_the_upgrade_stays_refused` and `stray_ids_of_long_ago_do_not_close_the_gap_that_clocks_have_jumped_over`.

**Cost.** Two lookups for each page of some thirty ids that is forgotten, and 70 KB of live bytes a year.
