# After one run with the clock ahead, backups stored nothing (BK1)

**Who found it.** An independent check of the backups.

**How it showed.** Three later runs said "up to date", and a restore had 1 record of 301.

**Cause.** A run ended once the backup's stored end was past its own start, which held before it had read anything.

**Fix.** A run's start and samples are ticks that are later than all that the backup has, so only its own samples end it. Dates follow the median of the keepers' clocks if the machine's differs, and `--keep` goes by the earlier of the two. A backup whose end 0.2.0 has already put in the future is continued [from the right time](a-backup-whose-end-was-in-the-future.md).

**Test.** `TestARunWithTheClockAheadPrunesNothingAndStopsNoLaterRun`, `most_keepers_overrule_this_machine_and_ticks_never_go_back`. **Cost.** Nine calls at the start.
