# Half-written packs were never pruned (BK6)

**Who found it.** An independent check of the backups.

**How it showed.** Up to 27 MB stayed, with erased values in them.

**Cause.** The library's listing hides its temporary files.

**Fix.** In a folder, pruning removes them itself.

**Test.** `pruning_a_folder_takes_half_written_files_too`. **Cost.** None.
