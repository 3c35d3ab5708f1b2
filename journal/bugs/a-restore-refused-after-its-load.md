# A restore with erasures was refused only after it had loaded

**Who found it.** An independent check of the fixes to backups, by reading.

**How it showed.** Into a cluster that was not upgraded, it copied every record, then failed, and left the cluster closed.

**Cause.** Only the last step, which hands the erasures down, found out that the cluster cannot take them.

**Fix.** It asks for the committed protocol before it closes the cluster. It also refuses the backup of an upgraded cluster there, since 0.2.0 cannot read that audit trail.

**Test.** `TestAClusterThatCannotInheritErasuresIsNotFilled`. **Cost.** None.
