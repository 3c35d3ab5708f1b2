# What was written while the clock was behind lost its history early (L7)

**How it showed.** With a `history_age` of one hour, the leader's clock was two hours behind while a record was overwritten. Once the clock was put right, the older
version was refused as compacted, seconds after it was written. A clock that was set forward by more than the age erased all history in the same way.

**Who found it.** A tester of [the fix before](clock-behind.md).

**Cause.** A version bore the date of the leader's clock, and that date was enough to make it due. The earlier fixes only added a second way to become due.

**Fix.** History has a clock of its own, in `records/clock.rs`: the leader's, plus an offset that is kept in a row. A fall of the leader's clock is added to the offset, and a leap that was not time
is taken off it. Versions are dated and aged by that clock alone, so the list of setbacks is gone. The row exists while the sweep has versions to pass, and gets a new reading every 1/64 of the age.

| the monotonic clock | of a leap, this counts as time |
|---|---|
| agrees with it | all |
| shows less than half of it | what the monotonic clock shows |
| says neither, as after a restart of all keepers | all, less any earlier fall that it may undo |

**What no rule can tell.** A clock that goes forward while all keepers are down, with no fall seen before, reads just like an outage, and counts as one.
An error of under 3/64 of the age may be taken for time.

**Tests.** `TestWhatIsWrittenWhileTheClockIsBehindKeepsItsHistory`, which was expected to fail. In `records`, `what_is_written_while_the_clock_is_behind_keeps_its_history` and
`a_clock_that_is_set_forward_costs_no_history`. The earlier tests of clocks pass unchanged. The mutant is `dated-by-a-fallen-clock`.

**Cost.** One more lookup for each command that writes, and 64 small writes in one `history_age`. A fall is remembered for as long as there is history, where it was for one age.
So [OP11's open case](clock-ahead.md#what-is-still-open) can come later, though the delay in all is still at most the error. The row `t` replaces the row `j`, which is no longer read.

## A keeper that had just started

A tester of this fix restarted one standby with its clock two hours ahead, during an outage of 4 s. Whenever it won the election, it erased all history, though the other two had never been down.
It had heard no leader since its start, so it had nothing to judge the leap by. Heartbeats now say how long ago their sender last heard one serve, and such a keeper goes by those.
`TestAKeeperThatRestartsWithItsClockAheadErasesNoHistory` failed before. A keeper that has just started and hears no other still believes its clock.
