# One keeper's clock put a backup's dates ahead (TF1)

**Who found it.** An independent check of [the fix for BK1](a-backup-after-a-clock-ahead.md), which caused it.

**How it showed.** One standby's clock was a day ahead for 25 s. For the next day, `restore --at` succeeded and lacked every write since.

**Cause.** The writer took the median of the last nine answers, and five could be one keeper's.

**Fix.** Each answer names its keeper, which has one vote. It takes most of them, and at least two, to put the time forward.

**Test.** `one_keeper_does_not_put_the_time_forward_however_often_it_answers`.
