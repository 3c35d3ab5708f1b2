# An ended lease's keys stayed if its id was granted again (AP2, RV6, US2, RE1)

**Found by** four independent checks: of the clients, of the code, of plain use and of a record of requests.

**How it showed.** A client asked for a fixed id until the last holder's lease had ended. The old keys outside shard 0 then lived as long as the new lease.

**Cause.** A copy asked the home whether its id existed, and took the new lease for its own.

**Fix.** A copy that hears of another grant deletes its keys first. One whose lease ended before the upgrade has no number, and still keeps them: it may have the new lease's keys too.

**Test.** `leases_in_shards.rs`, with the mutant `copy-adopts-a-later-grant`.

**Cost.** It takes effect at `upgrade`.
