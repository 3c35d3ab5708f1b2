# A running `restore --prefix` undid an erasure (BK3)

**Who found it.** An independent check of the backups.

**How it showed.** All ten erased records were back, and both commands succeeded.

**Cause.** Erasures were read once, and an absent key's guard holds after an erasure too.

**Fix.** Each transaction also compares the shard's count of begun erasures. A new one that meets the prefix stops the restore, and any other only has the transaction sent again.

**Test.** `inherited_erasures_come_with_the_finish_and_go_with_the_load`, `TestAnErasureStopsARestoreOfItsPrefix`. **Cost.** A keeper of 0.2.0 ignores that comparison. The count is then checked only after the question.
