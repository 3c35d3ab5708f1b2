# `restore --prefix` undid a delete that was made meanwhile (TI6)

**Who found it.** An independent check of the operator's tools.

**How it showed.** While the restore waited at its question, a client put an absent key and deleted it. The restore brought the old value back, and succeeded.

**Cause.** An absent key was guarded by `mod_revision = 0`, which holds again after a delete.

**Fix.** The comparison also names the revision at which the key was seen to be absent. It fails if the history has a later change of that key. A leader of 0.2.0 passes over that field.

**Test.** `TestAWriteStopsARestoreOfItsKeyAndStays`.

**What is still open (TL6).** If the history is compacted past that delete meanwhile, no trace of the key is left, and the restore goes on. To fail at every Compact instead could keep a long restore from ever ending on a short history. `a_delete_that_was_compacted_fails_a_restores_comparison` is expected to fail.
