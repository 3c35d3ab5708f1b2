# TQ2: a new `election_timeout` looked like a lack of CPU

**Who found it.** An independent check of [the fix for K151](a-leader-without-cpu.md), before any release had it.

**How it showed.** During the rolling restart for an `election_timeout` that changed by over three times, idle keepers counted as impaired, and a healthy leader gave way.

**Cause.** Keepers compared how many scores they make, and the time between two follows from that setting.

**Fix.** A keeper's own clock must also show that it stands still.

**Test.** `a_rival_with_shorter_ticks_outruns_only_a_keeper_that_stands_still`.
