# K151: a leader that was short of CPU kept the lead

**Who found it.** [Measurements of a degraded cluster](../paced-credit-again.md#the-targets).

**How it showed.** With a quarter of the time, the leader saved 10,000 to 13,000 writes a second of 40,000. With a twentieth, in stops of 380 ms, it kept the lead too. Nothing is lost.

**Cause.** A score has no figure for the processor. The probe's clock leaves out every wait for a core, so that none is blamed on the disk or the link.

**Fix.** A keeper makes one score in each tick in which it runs, and numbers them. So a leader can see that a standby makes over three times as many, with no new field. After some seconds of that, and of stops by its own clock, it gives way, and counts as impaired.
Leading may itself be what starves a machine. So only a leader that had kept pace for 1.4 s of its term gives way, and such a fault moves the lead once.

**A wrong guess.** We first made this one more way to be outranked. But a thread that has just stood still for 380 ms holds only stale scores, and saw no rival at all.

**Tests.** `a_leader_that_is_starved_of_cpu_is_replaced`, `equally_starved_keepers_keep_their_leader` and `starvation_that_follows_the_lead_moves_it_only_once`.

**Cost.** One more rule of ranking. No rule could be removed to that end.

## What is still open

[Since replaced](../health-of-keepers.md). This is how it stood in 0.3.0.

Stops of under three ticks do not show, and the measured case had stops of 30 ms. A container's quota of CPU makes such stops out of the leader's own load, and not on its idle standbys.
So counting them would move the lead between equal machines at every peak, unless there were a third kind of trial, which burns a standby's cores.
`a_leader_that_is_starved_of_cpu_in_short_stops_is_replaced` is expected to fail.
