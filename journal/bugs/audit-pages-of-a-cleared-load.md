# The audit pages of an interrupted restore stay (K164, open)

**Who found it.** A drill of the runbook, and an independent check of the backups.

**How it shows.** A restore that is interrupted in its last phase, and run again, stores those pages twice. They take room, and searches drop the twins.
If it is abandoned instead, they stay in the cluster's trail, even if they are another cluster's. No record is affected.

**Cause.** Loaded pages join the same chain of hashes as the cluster's own, so clearing a load cannot take them out.

**Fix.** None was tried. They would have to be staged outside the chain until the finish, as inherited erasures are.

**Test.** `clearing_a_load_removes_its_audit_pages`, which is expected to fail.
