# Slow answers looked like clocks that were set back

**Who found it.** A lead from reading the backup's clock.

**How it showed.** In a test, three keepers' answers took five seconds, and the backup's own clock was ahead. It took that for a setback, and gave up times.

**Cause.** A keeper counted as a witness by the earliest time that its clock could show.

**Fix.** It counts by the latest.

**Test.** `slow_answers_are_no_setback`. **Cost.** None.
