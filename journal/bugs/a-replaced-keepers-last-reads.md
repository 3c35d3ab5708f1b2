# `replace` dropped a keeper's last reads from the trail (TN2)

**Who found it.** An independent check against the promises. 0.2.0 has it too.

**How it showed.** A healthy keeper was replaced. None of the 20 reads of its last four seconds was in the trail, and nothing said so.

**Cause.** A keeper gathers events for four seconds, and can store none once it is shut out.

**Fix.** Any command whose commit shuts a keeper out first has it store its events. A flush alone would miss the reads between it and the commit, so for ten seconds that keeper's answers wait for their events. If it cannot be reached, the command says what may be missing.

**Test.** `the_trail_has_every_read_that_a_replaced_keeper_answered`.

**Cost.** Replacing a keeper that hangs takes up to 6 s longer. Watches and streams that begin in the last milliseconds do not wait.
