# VA2, UP14: near a quota, a pass discarded all history

**Who found it.** Independent checks of large values (VA2, `redeal`) and of the operator's tools (UP14, the upgrade from 0.1.0).

**How it showed.** In a healthy cluster at 83% of its quota, `redeal` had puts refused, and every old revision was gone. At 96%, the upgrade's pass did the same.

**Cause.** A pass writes each record again before the old copy goes. All keepers grow alike, so the leader called the shortage hopeless and dropped the history at once.
Ordinary garbage could do the same, and so could the copy that a purge makes of a segment.

**Fix.** `term/shortage.rs` now looks at each spell in which a disk is low.

- History stays while cleaning gets on: the log shrinks, the acceptors gain room, or the trim point crosses the log that the spell began with. That lasts a minute at most.
- A spell that begins during a pass, or within a minute after one, may borrow the first half of the reserve. Puts go on for a minute, and history stays for ten.
- `redeal` rests for up to 30 s when a disk becomes low, while its old copies are freed. A pass over headers goes on, since only its own trims free them.
- A segment that is being copied does not count twice toward being low.

**Rejected.** To have a pass wait for room: `erase` must end on a full disk too, and a pass over headers that stops halfway frees nothing.

**Tests.** In the simulator, `a_pass_that_makes_the_disks_low_costs_no_history_and_no_put` and `garbage_that_makes_the_disks_low_costs_no_history`. Each has a mutant.

**Cost.** Where only dropping the history makes room, puts are refused for 3.5 s longer, or for up to a minute in a long log. If the disks truly fill during a pass,
deleted records free their room only a minute after it, or after eleven. Puts can then pass a quota by half the reserve.
Nobody waits for the trimmed part of a log's oldest segment, so up to a segment of garbage in each shard can still tip the balance.
