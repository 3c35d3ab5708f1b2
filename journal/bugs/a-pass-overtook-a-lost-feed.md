# K184: a pass overtook a feed that was lost

**Who found it.** A script of the simulator, with `STORY_SEED=4`. It was not run on real processes.

**How it showed.** A standby was cut off for 0.6 s during a pass. It started over half a second after the cut had ended, which makes its watches lose their place. Nothing was lost.

**Cause.** A pass waits 1.05 to 2.1 s for a slot that a standby lacks. But a standby whose last feeds were lost is told so only 1.05 s after the last of them, so the pass could win.

**Fix.** A pass waits 2.1 to 4.2 s (`term/proposer.rs`).

**Test.** `a_pass_waits_until_a_standby_has_found_out_that_its_feed_was_lost` in the simulator.

**Cost.** Beside a standby that is heard and stays behind, a pass ends up to 2.1 s later.
