# K106: a start with the clocks ahead discarded all history

**Who found it.** The journal [admitted it](dated-by-a-wrong-clock.md), and an independent check of the defaults showed it.

**How it showed.** All nodes started with clocks a month ahead, and a revision from a minute before was compacted.

**Cause.** After a start of all keepers, a leap of the clock was taken for an outage, and aged the history.

**Fix.** History ages only by time that some keeper's monotonic clock has seen pass. The clock's row lists the other spans of dates as gaps, and the sweep passes over them.
The list follows the row's former fields. A leader of 0.2.0 ignores it and drops it, so it needs no new protocol.

**Rejected.** To take the leap off the clock's offset. That would also move the dates of all earlier versions by the length of a true outage, and backups go by those.

**Tests.** `starts_with_the_clocks_ahead_cost_no_history` in `records`, and the mutant `unseen-time-ages`.

**Cost.** After an outage of all keepers that lasts over 3/64 of `history_age`, deleted records stay readable for longer: by that outage, and by one age at most. A Compact or `erase` ends that.
This widens [OP11](clock-ahead.md#what-is-still-open), which took a wrong clock as well. No rule can get both right, and erasing cannot be undone.

## An outage is measured by the uptime (OP11)

**Fix.** With each reading, the clock's row now holds the boot id and the boot clock of the machine that took it. A new leader that has heard of no run compares them with its own.
Under the same boot id the difference has surely passed, so that much of a leap ages the history. Three steps are taken off, since versions can be that much younger than the reading.
Two seconds are given back for rounding. Without them those three steps could become a gap, as an independent check showed (TZ5): `an_outage_counts_in_full_though_the_uptime_is_rounded_down`.
It is only a lower bound on a leap that the wall clock shows too, so neither clock alone expires anything. A leader of 0.2.0 drops the field with its next reading.

**Rejected.** A file in which each keeper notes when it last heard a leader. One that had been down for longer than the others would vouch for time in which they served, and a wrong clock would then erase history again.

**Tests.** `TestAnOutageAsLongAsTheClocksErrorCounts` and `TestAnUnseenOutageCountsAfterTheClockWasSetBack`, which were expected to fail. Their keepers share one machine, so it does not matter which leads.
In `records`, `an_outage_counts_on_the_machine_that_led` and `no_uptime_lets_a_clock_that_is_ahead_cost_history`, with the mutant `any-uptime-ages`.

**Cost.** Some 30 bytes and two reads in `/proc`, 64 times in one age. Stopping the keepers no longer keeps history from expiring: raise `history_age` for that.

## What is still open

After a reboot of every keeper's machine, no trusted clock has run through the outage, and no fix is possible. A leader on another machine has no measure either.
It could be given one by a message from the former leader's machine, which needs a new protocol. `an_outage_counts_after_a_reboot_or_on_another_machine` is expected to fail.
