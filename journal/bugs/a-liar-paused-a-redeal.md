# An acceptor that claimed to be low on space paused a redeal

**Who found it.** The simulator: `--seed 4009847 --liars --seating moving` at 15f14584. No release had it.

**How it showed.** Beside two liars, a pass dealt no value afresh for the 11 s that the story gave it. Nothing was lost.

**Cause.** [Cleaning for any low acceptor](full-acceptors-started-no-pass.md) set the same flag that pauses the dealing of values for 30 s.

**Fix.** An acceptor that the others outvote still gets cleaning, and pauses nothing (`Work::is_acceptor_cramped`).

**Test.** `a_liar_that_claims_to_be_low_pauses_no_pass` in the simulator. The seed passes too.
