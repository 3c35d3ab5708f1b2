# `restore` took a backup that was put back, or another cluster's (K115a, K115b)

**Who found it.** An independent check of the admitted limits.

**How it showed.** An old value came back although `status` named a later end. A test cluster's record was restored as the hospital's.

**Cause.** Only `backup` compared the cluster's note, and nothing tied a place to a cluster.

**Fix.** `restore` compares the note too, and from `upgrade` on each backup has its own, which no other replaces. `backup` notes each cluster's place in a file beside the key. Binding the key itself would refuse the runbook's new backup after a restore, and sealing the place's name in would refuse every copy. With the cluster lost, only the operator can still tell an older state.

**Test.** `TestABackupThatWasPutBackOrSwappedIsNotRestored`. **Cost.** The file must be kept with a key that clusters share.

## What no fix can cover

A restore may be given only a place and a key. An older state of the backup is, byte for byte, what the place would hold had the cluster been lost at that time, and that must be restored.
Likewise another cluster's backup under the same key is what the place would hold if it were that cluster's. So no program can refuse either without knowing more.
The old cluster's note and `KEY.places` are used where they survive. A note of the end beside the key would not help once the key comes from escrow, which is older than any state worth putting back.
`restore` therefore prints the time and the cluster, for the operator to compare.
