# `restore --prefix` undid a delete that was made meanwhile (TI6)

**Who found it.** An independent check of the operator's tools.

**How it showed.** While the restore waited at its question, a client put an absent key and deleted it. The restore brought the old value back, and succeeded.

**Cause.** An absent key was guarded by `mod_revision = 0`, which holds again after a delete.

**Fix.** The comparison also names the revision at which the key was seen to be absent. It fails if the history has a later change of that key. A leader of 0.2.0 passes over that field.

**Test.** `TestAWriteStopsARestoreOfItsKeyAndStays`.
