# K151: a leader that is short of CPU keeps the lead (open)

**Who found it.** [Measurements of a degraded cluster](../paced-credit-again.md#the-targets).

**How it shows.** With a quarter of the time, the leader saved 10,000 to 13,000 writes a second of 40,000. Nothing is lost.

**Cause.** A score has no figure for the processor. The probe's clock leaves out every wait for a core, so that none is blamed on the disk or the link.

**Why it is not fixed.** That lost time could be the figure. But the load itself starves a leader, and not its idle standbys. So equal machines would pass the lead around, unless there were
a third kind of trial, which burns a standby's cores. No rule can be removed to that end.

**Test.** `a_leader_that_is_starved_of_cpu_is_replaced`, which is expected to fail.
