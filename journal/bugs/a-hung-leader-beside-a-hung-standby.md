# A hung leader kept the lead, if it heard only a standby whose disk hung too

**How it showed.** One site's storage hung under both its keepers, and they lost the other site's keeper. That one reached all seven acceptors, and never campaigned. No write was saved in 40 s.

**Who found it.** A tester of the core, with random cuts and hung disks.

**Cause.** A hung leader stopped holding on only if it heard no eligible keeper. A standby whose syncs hang is still eligible, but is no heir. So the leader neither gave way nor let go.

**Fix.** A hung leader that does not hear every keeper leaves [the long gaps of a cramped one](a-cramped-leader-that-is-cut-off.md). The standbys that hear it do not campaign in those,
so disks that all stall cause no election while a keeper is down. A hung keeper that has had its turn sits the gaps out, so the lead does not go round.

**Tests.** `TestAHungLeaderThatHearsOnlyAHungStandbyIsReplaced` on real processes. In the simulator, `a_hung_leader_that_hears_only_a_hung_standby_is_replaced` and
`the_lead_does_not_go_round_when_every_disk_hangs`, with the mutants `no-gaps-while-hung` and `hung-takes-a-gap`.

**Cost.** If the leader is gone, a hung keeper that has had its turn and misses another keeper waits 27 s longer before it campaigns, not 4.9. The longer wait ends when its disk comes back.
