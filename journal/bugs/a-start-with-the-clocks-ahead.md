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

**Considered for OP11, and not built.** Each keeper could note its machine's boot id and boot clock every second, and so measure an outage after which the machine did not reboot. After a power cut nothing can.
But a keeper that had been down for longer than the others would vouch for time in which they served, and a wrong clock would then erase history again. It needs a further rule for that, and gains only an earlier expiry.
