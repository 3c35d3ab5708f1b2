# `erase` gave its all-clear at once on a trimmed log (BK12, DK6)

**Found by** independent checks of backups and of storage.

**How it showed.** A second after its start `erase` said that no disk could yield a record, which was then read from keepers' and acceptors' folders.

**Cause.** Nothing set `Erasure.slot`, so the command waited for slot 0 to be purged. Every test erased once, on a new cluster, where the first trim is the erasure's own.

**Fix.** The last step stores its slot. If the newest erasure has none, the command sends it again, and the leader gives it the present slot and asks for a pass. Only waiting for the log's end would never end on an idle cluster.
Under a leader of 0.2.0 the command fails, and says so. `erase --status` also fails for an erasure that has missed a shard, where it had given the all-clear.

**Tests.** `TestNoDiskYieldsARecordOnceEraseHasReturned` kills all nodes as the command returns, and reads their disks. In `records`: `its_slot_is_after_all_that_it_took_and_a_pass_trims_past_that` and `one_that_was_stored_without_a_slot_gets_one_and_a_pass_when_it_is_sent_again`.

**Cost.** `erase` takes the time that the manual always gave. The 0.5 s in [erasure.md](../erasure.md) was this bug.
