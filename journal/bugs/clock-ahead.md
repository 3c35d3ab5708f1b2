# OP11: one write under a clock that was ahead stopped history from expiring

**Who found it.** An independent search for bugs in 0acf3d4.

## How it showed

The leader's clock was a year ahead for one put. A record that was deleted afterwards could still be read at 15 times `history_age`.

## The cause

The sweep stops at the first version that is not due, so one date in the future held back all later versions.

## The fix

This mechanism has since been [replaced](dated-by-a-wrong-clock.md).

With each batch the leader compares its clock with the date of the newest version. If the clock is behind, it notes that revision in a row of the
map (`records/clock.rs`), and all up to there is due once `history_age` has gone by. That time is counted in steps of 1/64 of the age, and a leap of more than four steps
counts for nothing. Otherwise a clock that fell back by years, and was then put right, would take all history with it.

## The tests

`TestHistoryExpiresAfterTheClockWasAhead`, and in `records`, `history_expires_on_time_after_the_clock_was_ahead` and `a_clock_that_falls_back_and_is_put_right_costs_no_history`.

## The cost

Three more lookups for each batch. After a clock has gone back, up to 64 small writes over one `history_age`. If the cluster is without a leader for over a
sixteenth of the age meanwhile, that time does not count.

## An independent attempt to break it

By reading only: two leaders with different clocks that take turns, a second setback during the first, and the new lookups under a request's budget. Nothing broke, though a second setback can be due
up to 1/64 of the age early. Time without a leader after a setback still does not count, as said above.

## Time without a leader counts

**How it showed.** With a `history_age` of 16 s and the keepers down for 18 s after a setback, a deleted record could still be read after 27 s.

**Cause.** An outage shows as a leap of the clock, and no leap of over four steps counted.

**Fix.** The row also keeps the date that the clock fell from. Every leap counts, except one that returns to that date from more than `history_age` behind it.

**Tests.** `TestTimeWithoutALeaderCountsAfterTheClockWasSetBack`, which failed before, and in `records`, `time_without_a_leader_counts_after_the_clock_was_ahead`.

**Cost.** The row has a new field. A clock that falls back by less than the age, and is put right, now shortens history by that much, as one that is ahead always did.

This rule erased history too early, and [another](clock-behind.md) has taken its place.

## What is still open

Found by the author of the fix, by reading. A clock that was ahead, followed by an outage of all keepers, gives the very readings of a clock that fell back and was put right, wholly or in part.
If the outage is longer than a sixteenth of the error it is taken for the second. History then stays longer by the outage, the error or one age, whichever is least.
That is [fixed where the same machine leads again without a reboot](a-start-with-the-clocks-ahead.md#an-outage-is-measured-by-the-uptime-op11).

Elsewhere no rule can get both right, since the leader has no other measure of the time that it was down. To count every leap that comes with a new term was rejected:
one keeper with a dead clock would then erase all history as it hands over to another. That is likelier, and cannot be undone, while a Compact ends this at once.
