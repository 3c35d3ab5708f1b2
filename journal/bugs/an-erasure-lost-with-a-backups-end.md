# `restore --at` passed over a damaged end, and an erased patient returned (LD4)

**Who found it.** An independent check of earlier leads.

**How it showed.** The command succeeded, and named neither the damage nor the end.

**Cause.** The error was dropped, and the erasures were judged by the last sound entry.

**Fix.** It prints both. The head counts the erasures, and a restore that knows fewer refuses until the operator has repeated them and gives `--yes`. A head of 0.2.0 has no count, so it refuses if no erasure is known.

**Test.** `an_erasure_that_was_lost_with_the_end_is_missed`. **Cost.** None.
