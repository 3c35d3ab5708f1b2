# A leader with no room for its values kept the lead for ever

**How it showed.** All three keepers lost their folders. One got a disk that was too small for the values, and won the election.
No keeper took a write for as long as anyone waited, though the other two had room. Nothing was lost. A tester of the full-disk fixes found it.

**Cause.** A leader rebuilds only the values that fit on its disk, and only a leader rebuilds them from the acceptors. So the standbys never lacked
fewer than it did, and an heir had to be fit, or [lack under a quarter as many](a-leader-in-mid-refill.md).

**Fix.** A keeper is *cramped* once its disk has for 1.4 s had no room for the values that its term would rebuild next (`keeper/keeper/fitness.rs`).
It then gives way to any keeper that is not, one with room first, and lets such a keeper campaign first. It stays cramped after its term, until
those values would fit, and meanwhile its heartbeat has no count of missing values. So it is no heir, not even of a keeper that lacks far more.
If no disk is large enough, each keeper leads once and then [the lead stays](a-long-search-for-values.md), until one of the disks grows.

That first fix passed its own tests, and failed the tester's script. There the values came with the log that the leader recovered. It had them
in memory and wanted none, but could not write them, and the standbys lacked them. So a keeper that does not serve is also cramped if what waits
to be written does not fit. A cramped keeper is unfit, so that the lead cannot come straight back.

**Tests.** `ALeaderWithNoRoomForItsValuesGivesWay` on real processes. In the simulator, `a_leader_with_no_room_for_its_values_gives_way` and
`the_lead_does_not_go_round_when_no_keeper_has_room_for_its_values`, with the mutants `lead-while-cramped` and `cramped-heir`.
For the log, `a_leader_with_no_room_for_its_log_gives_way_for_good`, with `lead-with-an-unwritten-log`, and the tester's script by hand.
No test failed then if a cramped keeper could be fit: in that script it is unfit for another reason too.

**Cost.** No message changed its form. A cramped keeper that restarts forgets, and may lead once more until it has found out again.

**What it leaves.** By reading: a cramped leader that hears no other keeper leaves its gaps only to fit ones. If no keeper is whole, and it is
also cut off from the others, they wait until the cut heals or it is stopped. That was [fixed later](a-cramped-leader-that-is-cut-off.md).
