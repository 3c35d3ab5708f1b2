# UH2: `erase --status` was audited as an erasure

**Who found it.** An independent check of the operator's tools.

**How it showed.** After a restore, the command left a successful `Erase` of a patient in the trail, later than that patient's new records. They were all still there.

**Cause.** The disks are checked against the last erasure's slot. One without a slot is sent again, which gives it one and erases nothing. The erasures that a restore or an import brings had none.

**Fix.** A load's finish gives the last of them its own slot. A pass followed already.

**Test.** `the_last_inherited_erasure_has_a_slot_and_a_pass_trims_past_that`. **Cost.** None.

## What is still open

Release 0.2.0 stored no slot. If it made a shard's last erasure, the first `erase --status` still sends that again, and the trail shows it. `erase --status` lists the true time.
The event goes into the log with the command, so a keeper cannot name it by its outcome. A fix needs a request of its own, and so a new protocol. That was not tried.

`TestCheckingAnOldErasureIsNotAuditedAsOne` is expected to fail.
