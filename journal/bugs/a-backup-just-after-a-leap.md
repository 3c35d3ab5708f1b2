# No backup could begin 99 revisions after a recovery

**Who found it.** The author of [BK21's fix](a-backup-of-two-histories.md), by reading, and then on real processes.

**How it showed.** A recovered shard had taken just 99 writes. `backup` failed with "the source sent revision … where … was due".

**Cause.** A backup reads the last hundred revisions again for its landmark. A watch may begin at the end of the leap that `recover` made, but that revision has no change.

**Fix.** A backup's watch that begins there is answered as compacted. A first fix passed over the compacted revision in every restored or recovered cluster. An independent check showed that this left them BK21 (TZ3), and cost them a difference (TZ4).

**Tests.** Those in `verify/upgrade/leap_test.go`, and `TestARecoveredClusterIsNotTrustedJustAtItsCompactedRevision`. **Cost.** None.
