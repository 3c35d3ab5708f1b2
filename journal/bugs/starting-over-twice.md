# K4: a wiped standby started over twice

**Who found it.** An independent search for bugs in 0acf3d4.

## How it showed

In about one run of eight of `values-overload/5`. In one that we caught, the standby started over at slot 493, and 0.3 s later at slot 684.

## The cause

Only the keeper that says where to start over [retains the log](../head-start.md) from there. The standby chose its upstream afresh at each poll: the leader until
it had heard of a relay, or when the relay was slow, and else the relay. The new upstream had trimmed on meanwhile, and told it to start over again.

There was a second way. The log was retained for a fixed 3.5 s, however long the link needed.

## The fix

A standby that the trim point has passed stays with its feeder, also across starting over, until it has all that the feeder has (`keeper/feed.rs`). It leaves one that
retires, is silent for 3.5 s, or feeds it nothing for 28 s. If leaving would not mean starting over, those times are 1.05 and 7 s. So that the leader is spared the
work, a standby that has just started waits up to 0.2 s to hear of a relay.

The feeder retains the log for as long as that standby asks and is far behind. The bound of four windows of memory is unchanged.

## The tests

The scripts `a_standby_that_hears_of_its_relay_late_starts_over_only_once` and `the_log_is_retained_for_as_long_as_a_slow_standby_needs_it` started over twice and three times
before. `a_standby_that_started_over_gets_past_a_feeder_that_falls_mute` guards the way out. On real processes, `TestAWipedStandbyStartsOverOnlyOnce` failed in 1 run of 6 before, and in none of 12 after.

## The cost

A standby whose feeder hangs waits up to 28 s, where it was 1 s. A feeder may hold its 256 MiB for longer. A standby still starts over again if its feeder is lost
while it is behind the others' trim points, or if it falls more than those 256 MiB behind.
