# A swapped backup passed under another path (TF3)

**Who found it.** An independent check of [the fix for K115b](a-swapped-backup.md).

**How it showed.** `restore --from ../vault` took another cluster's backup, though `KEY.places` named that folder.

**Cause.** Paths were compared as they were typed.

**Fix.** A folder is known by its real path.

**Test.** `a_folder_is_known_by_any_of_its_paths`.
