# `restore --prefix` granted a year's lease for a minute (BK9)

**Found by** an independent check of the backups.

**How it showed.** A mistaken Revoke was undone by the runbook. A minute later the restored records were gone again.

**Cause.** Rows that the backup read after the Revoke have no TTL. They got the least one, and the first grant stood.

**Fix.** A lease gets the highest TTL that any restored row has. If none has one, it gets no end, and the command names it: any guess could lose the records.

**Test.** `TestUndoingARevokeDoesNotShortenTheLease`.

**Cost.** A lock under such a lease stays until the operator revokes it.
