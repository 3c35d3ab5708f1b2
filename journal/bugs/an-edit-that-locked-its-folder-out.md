# An edit locked its own folder out (TJ5)

**Who found it.** An independent check of keys, rights and the configuration.

**How it showed.** `apply` committed a new name for the administrator's own client. It then said that there was no leader, and `status` that the cluster took no writes.

**Cause.** Only `cert revoke` checked for that.

**Fix.** Every commit checks that the folder's certificate would still be an administrator's.

**Test.** `no_edit_locks_its_own_folder_out`.
