# K144: no keeper has room for the values (open)

**Who found it.** An independent check of the known limits.

**How it shows.** The keepers lose their folders, and come back on disks that are too small. The shard serves nothing until one is enlarged. Nothing is lost.

**Cause.** `Reader::can_serve` demands room for all that is lacking, since [a refill that fills the disk costs the history](../serve-first.md#what-we-got-wrong).

**Why it is open.** No fix was tried. The refill would have to stop above the reserve, and such a leader must still give way to a keeper with room. That changes the ranking, and a story that pins the present rule.

**Test.** `a_leader_with_no_room_for_its_values_serves_if_no_keeper_has_more`, in the simulator, is expected to fail.
