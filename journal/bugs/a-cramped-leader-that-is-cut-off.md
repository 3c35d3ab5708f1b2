# A leader with no room kept the lead, if it was cut off and no keeper was whole

**How it showed.** No keeper had room for the values. Two got larger disks and were restarted, but could not reach the third, which led. No write was saved in 90 s.

**Who found it.** The author of [the earlier fix](a-leader-with-no-room-for-its-values.md), by reading. It was then seen on real processes.

**Cause.** Such a leader leaves gaps of 2.1 s for the keepers that it cannot hear. One that is unfit when it starts takes it that it has had its turn, and sits those gaps out,
so that a leader which is rebuilding values can finish. But a cramped leader never does.

**Fix.** A cramped leader's gaps last 13 s, which is long enough for an unfit keeper. A cramped keeper that has had its turn sits those out too, so the lead does not go round.

**Tests.** `TestALeaderWithNoRoomThatIsCutOffIsReplaced` on real processes. In the simulator, `a_leader_with_no_room_that_hears_no_keeper_is_replaced` and
`the_lead_does_not_go_round_when_keepers_with_no_room_cannot_hear_each_other`, with the mutants `short-gaps-while-cramped` and `cramped-takes-a-gap`.
The rule that a cramped keeper is unfit now has `a_standby_that_cannot_write_what_it_has_taken_is_unfit`, and the mutant `fit-while-cramped`.

**Cost.** If the leader is gone, a cramped keeper that has had its turn waits 27 s before it campaigns, not 4.9. It could not serve until it has room, and that ends the longer wait.
