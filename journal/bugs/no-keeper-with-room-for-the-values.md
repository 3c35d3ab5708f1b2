# K144: no keeper had room for the values

**Who found it.** An independent check of the known limits.

**How it showed.** The keepers lost their folders, and came back on disks that were too small. The shard served nothing until one was enlarged. Nothing was lost.

**Cause.** A leader served only with room for all that it lacked, since [a refill that fills the disk costs the history](../serve-first.md#what-we-got-wrong).

**Fix.** A refill that cannot end now stops well above the reserve, at any keeper (`Reader::refill_bytes_max`). So a leader serves once it has every row, and fetches the values that are read from the acceptors.
It refuses puts and shows `low on space`, but drops no history. Its score is as before, so it still gives way to a keeper with room. A larger disk ends the state, as do deletes and a Compact.

**Tests.** `a_leader_with_no_room_for_its_values_serves_if_no_keeper_has_more` and `deleting_records_makes_room_for_the_values_that_keepers_lack` in the simulator, and `TestALeaderWithNoRoomThatIsCutOffIsReplaced` on real processes.
Two scripts that pinned "nothing is served" now require reads, and then puts. Two scenarios waited for a refill to reach the reserve, and now wait for the new limit.

**Cost.** Until there is room, the acceptors that are asked learn which values are read, as in any refill. Backfills and `redeal` [needed fixes of their own](no-refill-from-a-cramped-leader.md).
