# A full leader gave way to a keeper that was as full (A17)

**How it showed.** Something else filled all three keepers' disks. The leader still served reads, until it gave way for a "slow disk". Its heir could not store its first slot, so no read worked.

**Who found it.** A tester of the core.

**Cause.** An entry that waits for room counts as a slow sync. The standbys had taken no such entry, so their disks seemed quick. An heir only had to be no lower on space than the leader.

**Fix.** A leader with no room gives way for a slow disk only to a keeper that is not low.

**Test.** `story::full_disks::a_full_leader_does_not_give_way_to_a_keeper_that_is_as_full`, and the mutant `heirs-as-full`.

**Cost.** Such a leader also stays beside a standby that is low but could still take deletes, as it always did if no entry was waiting. A heartbeat does not tell the two apart.
