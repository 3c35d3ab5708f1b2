# AD2: on nearly full disks nobody could be revoked

**Who found it.** An independent check of the admitted limits.

**How it showed.** With 100 MiB free at three acceptors, `cert revoke` and `apply` timed out, and the stolen certificate went on reading.

**Cause.** With under an eighth of its reserve, an acceptor took only the slots that reads wait for.

**Fix.** It also takes slots while it has all that is committed, up to 1/32 of the reserve, and none from the ballast. It cannot see what a slot holds, and need not:
where the quorum has no room, the leader refuses clients' writes, and proposes only the keepers' own commands.

**Test.** `a_part_of_the_last_room_is_for_slots_that_the_log_waits_for` in `acceptor`, and the mutant `no-room-for-a-revocation`.

**Cost.** Compaction is sure of half of the last room, where it had three quarters. A revocation still needs some tens of kilobytes free at five acceptors that are up to date.
