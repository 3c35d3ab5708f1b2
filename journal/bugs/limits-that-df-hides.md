# K134 and A17: limits that the ballast does not cover

**Who found them.** The manual admitted both. Neither had been run.

## Snapshots (K134)

**How it shows.** Three acceptors are on btrfs, a snapshot is taken, and something else fills the disks. After they and the leader restart, no read is answered.

**Cause.** The snapshot shares the ballast's blocks, so giving them up frees nothing.

| attempt | outcome |
|---|---|
| The ballast in a subvolume of its own, which snapshots leave out | Made by hand, with a link in its place, it passed the test. A node would need an ioctl of btrfs and a new layout of its folder, which 0.2.0 and every copy of a folder must cope with. It was not built. |
| Making the ballast anew every few seconds | Not built. A snapshot of a disk that is already low would still hold it, and each snapshot would keep one more ballast. |

**Test.** `TestReadsGoOnWhenBtrfsWithASnapshotIsFull` is expected to fail. Its control takes no snapshot.
The kernel of the tests has no ZFS, so that was not run, and nor was a btrfs whose metadata is full.

## A quota of the file system (A17)

**How it shows.** Three acceptors reach the limit of a btrfs qgroup. Puts time out where they should be refused, and after a restart of those and the leader no read is answered.

**Cause.** Writes fail with `EDQUOT` while `statvfs` shows room, so no node is ever low, and puts take the last byte.

| attempt | outcome |
|---|---|
| Giving up the ballast on `EDQUOT` too, for writes of up to 4 MiB | Built, and taken back: the test still failed. Nothing refuses puts, so they can spend the ballast. |
| Counting a disk as full after `EDQUOT` | Not built. It would cost all history and refuse deletes, and nothing says when the quota has been raised. |
| Asking `quotactl` | Not built. It does not know qgroups, and could not be tested. |

**Test.** `TestReadsGoOnAtAQuotaOfTheFileSystem` is expected to fail. Its control sets `quota_bytes` below the limit, as the known issue advises.
A user's quota gives the same error. The kernel of the tests has no user quotas, on ext4, XFS or tmpfs, so a qgroup stands in for one.
