# A backup stored its own folder's outdated `cluster.toml` (TC3)

**Who found it.** An independent check of the operator's tools.

**How it showed.** The runbook for a restore gave back a right that another administrator had taken away.

**Cause.** Only the local file was read.

**Fix.** The committed version is fetched every 5 s and at the end of a run, and stored if it is later.

**Test.** `TestABackupFromAnOldFolderHasTheCommittedConfiguration`. **Cost.** It asks at the keepers' own addresses. If it cannot reach them it says so, and stores its file.
