# `--full --keep 0s` resumed an unfinished copy (BK5)

**Who found it.** An independent check of the backups.

**How it showed.** All 40 MB of an erased patient stayed in the backup.

**Cause.** `--full` was ignored unless the last copy was whole.

**Fix.** It always begins a new one.

**Test.** `TestFullBeginsAgainInTheMiddleOfACopy`. **Cost.** To go on with a killed `--full`, leave the flag out.
