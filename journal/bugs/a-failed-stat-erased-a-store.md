# A failed `stat` erased a keeper's store (UF2)

**Who found it.** An independent check of the core.

**How it showed.** At a keeper's start, `stat` of `index/N/tables` gave `EIO`. The keeper logged `the index is unreadable: ... File exists`, and erased its sound log and index in order to be refilled.

**Cause.** Opening a tree makes that folder if need be. The standard library's recursive builder calls `mkdir`, gets `EEXIST`, and asks `is_dir`, which answers no for [any failure](a-failed-look-was-taken-for-an-absence.md). So it returned `EEXIST`, and to the index a file in the way is damage.

**Fix.** `folders::create` looks at each level itself, and returns a failed look as the error that it is. It calls the builder only if a level is missing or is no folder. The keeper then exits with the disk's error, and keeps its store. All of a node's folders but that of its spare inodes are made through this function.

**Test.** `a_folder_that_cannot_be_looked_at_is_no_file_in_the_way`, which fails without the fix.
