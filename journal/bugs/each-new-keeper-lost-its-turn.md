# After the loss of all keepers' disks, each in turn left the lead vacant

**Who found it.** An independent check of the core, with an `election_timeout` of 10 s. There was no leader after 33 s. Nothing was lost.

**Cause.** An empty keeper learns the trim point by campaigning, and then starts over there. That ended its campaign and put it last in turn, so each of the three cost another timeout.

**Fix.** It campaigns again at once, unless it hears a keeper that has committed past that trim point (`Keeper::keep_campaign`). One that starts over for damage still waits its turn.

**Test.** `a_campaign_goes_on_after_starting_over_if_no_keeper_has_more` in the simulator, where clients waited 3 s with the default timeout, and now under 2.
