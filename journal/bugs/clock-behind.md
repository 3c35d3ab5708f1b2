# A clock that was behind erased history that was seconds old

**How it showed.** With the default `history_age` of 7 days, one keeper's clock was 4 days behind, and the lead went to it and back twice. A revision of 15 s before was then
refused as compacted (L7). So it was when a leader's clock fell back by a year, and was put right in two steps. No clock was ever ahead.

**Who found it.** A tester of 7c787b3, the fix that made [time without a leader count](clock-ahead.md#time-without-a-leader-counts).

**Cause.** That fix took nearly every forward leap of the clock for an outage. So each return of the lead added the skew to the age of all history.

**Fix.** With each run the leader tells the store how long ago it last saw a leader at work, itself included, by its monotonic clock. After a setback, `records/clock.rs` judges each leap:

| the monotonic clock | the leap |
|---|---|
| agrees with it, to within a step | counts: it is ordinary running, or an outage that this keeper lived through |
| shows less than half of it | does not count: a clock was set, or the lead has passed to another clock |
| says neither, as after a restart of all keepers | counts only if it is at most two steps, or a sixteenth of the least that the clock has fallen |

A leap that does not count is taken off that fall. The monotonic clock is not believed by itself, since a keeper that was cut off has not seen the leader that did count the time.

**Why keeping wins.** Take a clock that reads 12:00, then 11:10, and after a restart 12:00. Either it was 50 minutes ahead and the keepers were down for 50 minutes,
or it was 50 minutes behind and has been put right. Nothing on a disk differs. Other keepers' clocks do not settle it, since keepers tend to share a source of time, and may be down.
A Compact ends history that stays too long, and nothing brings back what was erased. So [OP11's open case](clock-ahead.md#what-is-still-open) is wider than it was.

The one leap that still counts unconfirmed leaves the clock at least 15/16 as far from its former date. If that was a correction, the clock is still as good as wrong, and has been set forward.
That costs history as it does with no setback at all, since the age goes by the leader's clock. For the same reason, what is written *while* a clock is behind
bears that date, and is due once that date is old and all before it is due.

**Tests.** `TestClocksThatAreBehindEraseNoHistory`, and in `records`, `leaders_whose_clocks_differ_cost_no_history` and `a_clock_that_is_put_right_in_steps_costs_no_history`.
The mutants are `jumps-age` and `returns-age`. Four cases of `time_without_a_leader_counts_after_the_clock_was_ahead` had the readings above, and demanded erasing.
They still do where the keeper lived through the outage. After a restart, a test of their own bounds the delay.

**Cost.** The wider open case. Each leap that does not count also drops up to 1/64 of the age from the count. No format or message changes.

## Heartbeats after a pause

A tester of this fix paused both standbys, and killed the leader. They woke to its last heartbeats, took it to have just been at work, and so did not count the outage. A deleted record stayed readable for another age.
Now a leader must have been heard steadily for 350 ms. `TestAnOutageCountsThoughTheStandbysSleptThroughIt` fails without that.

## What is written while the clock is behind

The same tester showed that it expired early, once the clock was put right. [The fix](dated-by-a-wrong-clock.md) keeps the table above, and replaces the rest of this mechanism.
