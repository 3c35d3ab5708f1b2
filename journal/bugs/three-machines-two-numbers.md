# One provider's three machines could vouch for an earlier life

A tester of [the fix for PV6](a-second-life.md) found the first two cases, on real processes. The author of this fix found the third by reading, and showed it in a script.

**How it showed.** In each case a cluster was tried out and then set up afresh from its bundles, and one provider kept three folders of the trial.

1. `recover` was given all eight folders. It left out the five honest ones as "from before this log began", and salvaged nothing.
2. Empty keepers heard that provider first: its two acceptors, and a machine that had replaced one of them in the trial. They followed the trial's membership, and then stalled beside five honest acceptors.
3. During a move within that provider, a leader took the old disks of both holders, and of the provider's other acceptor, for three witnesses. Its recovery waited for ever.

**Cause.** A life counted as genuine on the word of three machines. A provider is limited to two share numbers, and may have any number of machines.

**Fix.** All three places count share numbers. Over time a provider can have had more than two, so they count within one table:
a leader in its term's, `Sightings` in the keeper's own or in one that was shown, and `recover` among openings with the same `clean_since`, as it does for shares.

**Tests.** `three_folders_with_two_share_numbers_do_not_prove_an_earlier_life`, `a_providers_three_machines_are_not_three_witnesses`, and the script `earlier_life_during_a_move`.
Each fails without its part, and has a mutant.

**Cost.** No format changes. An empty keeper no longer follows three acceptors that no single table lists under three numbers.
