# `restore --prefix` took a delete that it had seen for a later write

**Who found it.** A lead from reading the fix for TI6.

**How it showed.** A delete that ended while the restore read the backup, as a large one can, stopped it with "a client has written under the prefix meanwhile".

**Cause.** It looked for deletes from before it read the present records, and not from after.

**Fix.** It looks from after.

**Test.** `TestADeleteThatARestoreHasSeenDoesNotStopIt`. **Cost.** None. A large delete that full disks have stopped can still end later, and the restore must then be run again.
