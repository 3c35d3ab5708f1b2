# `restore` took a backup that was put back, or another cluster's (K115a, K115b)

**Who found it.** An independent check of the admitted limits.

**How it showed.** An old value came back although `status` named a later end. A test cluster's record was restored as the hospital's.

**Cause.** Only `backup` compared the cluster's note, and nothing tied a place to a cluster.

**Fix.** `restore` compares the note too. `backup` notes each cluster's place in a file beside the key. Binding the key itself would refuse the runbook's new backup after a restore, and sealing the place's name in would refuse every copy. With the cluster lost, only the operator can still tell an older state.

**Test.** `TestABackupThatWasPutBackOrSwappedIsNotRestored`. **Cost.** The file must be kept with a key that clusters share.
