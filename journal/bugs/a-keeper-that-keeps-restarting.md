# CS4 and K15: keepers that have only just started

**Who found it.** An independent search for bugs in 0acf3d4.

## A keeper that keeps restarting kept the others from campaigning (CS4)

**How it showed.** In an idle cluster, the keeper that is first in turn stopped whenever it campaigned, and was started again at once. No other keeper led meanwhile.
Under load it comes back less well informed than the others, and so loses its turn.

**Cause.** It tied with the others and won by its id, and each of its ballots began their longer waits anew.

**Fix.** A heartbeat says whether its keeper `is_starting`, which it is for three election timeouts. Among sound keepers, such a one campaigns last.

**Tests.** `TestAKeeperThatKeepsRestartingStarvesNoOther` on real processes, and `a_keeper_that_keeps_restarting_does_not_keep_the_others_from_campaigning` in the simulator.

**Cost.** One more field in the heartbeat. If all keepers start together, their order and their waits are as before.

## No gap is filled during the census (K15)

A keeper counts its values after each start, which would take about 200 s for 250 million. Until then it can backfill nobody. That is real, and was shown in the simulator with a census of one row a step.
It was not run on a large store.

- **Such a keeper could take the lead beside one that had finished.** It now counts as starting until its census is over, and so campaigns last. The test is `a_keeper_that_is_still_counting_its_values_campaigns_last`.
- **A repair held up catching up.** An acceptor reported damage in a trimmed slot, the repair found nothing to send, and it was tried again before all else. If that acceptor was behind and two others
  were down, no write was saved until the census ended. Now such a repair waits 1.05 s for its next try. The test is `a_repair_that_waits_for_the_census_keeps_no_acceptor_from_catching_up`.
- **A leader that is counting still fills no gap**, as after a restart of all keepers. That stays: a backfill says that these are all the values, and the index is
  [not believed](misplaced-index-table.md) before the census. Writes go on unless they need that acceptor, which takes two more to be out. `a_gap_is_filled_once_the_census_is_over` shows both.
