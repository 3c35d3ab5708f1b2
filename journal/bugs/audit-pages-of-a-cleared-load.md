# The audit pages of an interrupted restore stayed (K164)

**Who found it.** A drill of the runbook, and an independent check of the backups.

**How it showed.** A restore that was interrupted in its last phase, and run again, stored those pages twice. If it was abandoned instead, they stayed in the cluster's trail, even if they were another cluster's.

**Cause.** Loaded pages joined the same chain as the cluster's own, so clearing a load could not take them out.

**Fix.** They have [chains of their own](a-flood-that-emptied-the-trail.md), which name the run of the restore. Once a later run brings pages, or the load is cleared, searches pass over them and housekeeping drops them.
A seal that is made during a load leaves them out. It takes effect at `upgrade`.

**Test.** `the_audit_pages_of_a_load_that_is_repeated_or_cleared_go`. **Cost.** 27 bytes for each restored page.
