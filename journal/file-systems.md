# Full disks on real file systems

## The problem

"Reads always work" had been tested on tmpfs and ext4. On full XFS and btrfs images, reads stopped after a failover with the ballast unspent. Acceptors logged
`the disk is full; shard 0 will be opened again`, for ever.

## What we had assumed

| assumption | what holds | source |
|---|---|---|
| Overwriting takes no space, so a promise can always be stored | On ext4. btrfs writes elsewhere. So does XFS once a copy shares the blocks, and a plain `cp -a` makes such a copy. | xfstests generic/173 requires `ENOSPC` there; our images |
| A new empty file needs only an inode | XFS makes inodes out of free blocks. The [held inodes](bugs/disks-without-inodes.md) already covered that. | Restarts passed on XFS before the fix |
| What `statvfs` calls free can be written | btrfs refused writes at 608 KiB free, and XFS at 60 KiB. | Our images |
| `fallocate` sets blocks aside | Not on ZFS, which only checks that there is room just now. | `zfs_fallocate_reserve_percent` in zfs(4), and `zpl_file.c` |

## Options

| option | why not |
|---|---|
| Make room before each overwrite | The need is not known: XFS copies in extents of its own choice. And ext4 would lose its ballast for nothing. |
| Mark the files `NOCOW` on btrfs, and unshare them on XFS | A case for each file system, and the next copy or snapshot undoes it. |
| Free the whole ballast at the first refusal | Whoever filled the disk takes that too, so it serves one failover. |
| **After a refusal, give up 4 KiB, then 8, and so on, and try again** | Chosen. It spends at most about twice the need, and knows nothing of any file system. |

It is in `RealDisk`, for creating, renaming and writes of up to 128 KiB, so both roles have it. A refused write can be repeated, which a failed sync cannot. The ballast also checks
that it got its blocks, or a node on ZFS would admit writes into room that it does not have.

`TestReadsGoOnWhenRealFileSystemsAreFull` fills the disks of all keepers and three acceptors. Before, XFS and btrfs had no leader after 90 s. Now all three pass, in 8 s each.

## Not covered

ZFS was not run. A btrfs whose metadata is full was not tried, and the ballast, which is data, would not help there. Nor does it [if a snapshot holds its blocks](bugs/limits-that-df-hides.md).
