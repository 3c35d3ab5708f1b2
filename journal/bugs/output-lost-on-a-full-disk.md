# A command whose output was lost reported success (TX3)

**Who found it.** An independent check of the operator's tools.

**How it showed.** With stdout on a full disk, `backup --show-config`, `audit --verify` and `inspect --csv` left an empty or cut file, and ended with 0.

**Cause.** `say` dropped every error, where only a broken pipe was meant.

**Fix.** It remembers the first other error. The command runs to its end, so that no change stops halfway, and then fails with that.

**Test.** `output_that_a_full_disk_refuses_is_a_failure_and_a_reader_that_has_gone_is_none`. **Cost.** None.
