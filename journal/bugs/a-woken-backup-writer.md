# A follower that woke after it was replaced overwrote the head, or the erasures (BK2, BK15)

**Who found it.** An independent check of the backups.

**How it showed.** Afterwards no time could be restored, and `--full` failed too.

**Cause.** Restores depended on two objects that are overwritten. Pruning had also freed the number that fenced the old writer.

**Fix.** No check before a write helps, since a pause may fall between the two, so keeping the fence would not have been enough. Readers now find the newest entry by listing, and the head only shows losses. Entries hold the erasures too, and say whether the object is current. A writer whose last entry is gone looks for a later one, and ends.

**Test.** `a_writer_that_wakes_after_its_entries_were_pruned_harms_nothing`, `an_erasure_holds_for_every_time_and_cannot_be_hidden`. **Cost.** Each command lists up to 10,000 names. The first entry of each run has all erasures.
