# Disks with free bytes and no free inodes (A17, O3)

**How it showed.** Something else took every free inode of three acceptors' or all keepers' disks. Reads stopped, with no failover or restart, until there were inodes again. Nothing was lost, and no node exited.
For the acceptors `status` blamed a `slow link`. For the keepers it said `Waiting for a keeper:  are all down.`

**Who found it.** A tester of the core. The new test then showed that two keepers whose stores were closed were counted as spares.

**Cause.** Nodes watched only free bytes, so none was low on space. The next new file failed with ENOSPC. An acceptor then closes the shard, and a keeper its store, and each keeps trying to open it again.

- An acceptor answers no pings for a closed shard, which a keeper takes for a slow link.
- A keeper with no store reports a blank status. `status` took its empty membership for the shard's, and saw nothing in it against being a spare.

**The first fix, of `status` only.** A blank status gives no membership, and is no spare. If the shard cannot serve without nodes that answer but do not have it open, the last line names them and points to their disks.
The keepers' lines then leave out their own guess at the cause. Their logs and monitor ports may still give it.

**Test.** `TestStatusNamesTheNodesThatHaveNoFreeInodes` fails for both roles without the fix. It does not check the count of spares.

## The reads

**Fix** (`segments/inodes.rs`). A disk without inodes is now a full disk like any other.

- Wherever a node looks at its free space, it takes the lesser of the free bytes and what the free inodes are worth. The last 128 are worth nothing, and 256 more are worth the reserve.
  So puts are refused in time, `status` says `low on space`, and an index, which makes its own files, waits for room. A file system that reports no inodes at all, such as btrfs, is judged by its bytes.
- Each node keeps 64 empty files in `data/NAME/inodes/`. If the disk refuses a new file in a log's folder, one of them is renamed into its place. Deleting one would not do: whatever took the others would take that inode too.
  They are made again once half of the reserve is free.

**Tests.** `TestReadsGoOnWithNoFreeInodes`, and `TestWithNoFreeInodesPutsAreRefusedAndRestartsStopNoRead` for both roles. They are skipped, and say so, without the right to mount.
The mutants are `inodes-uncounted` and `give-any-file`.

Shards no longer close under the puts of `TestStatusNamesTheNodesThatHaveNoFreeInodes`. It now takes the empty files away and restarts the nodes, and demands the same of `status` as before.

**Cost.** 65 inodes on each node. With under 384 free inodes, or more where cleaning is owed room, puts are refused although the next few might have needed no file. No format or message changed.

## Restarts used up the files that were set aside

A tester of that fix found that each restart took one or two of the 64 files for each shard, and left a small segment behind. With eight shards the ninth restart could not open a shard.

**Fix.** With fewer than 1,024 inodes free:

- Opening a log joins its last segments into one, up to 1 MiB of them (`segments/join.rs`). That is a copy, as a repair makes, so release 0.2.0 reads it.
- A file that the node deletes is emptied, and goes back among the 64. It is first renamed to a spare, so that no crash brings it back empty under its own name.
- The ballast is filled once in each run if the bytes are there. The writes of each restart are charged to it, and some fifty used it up.

**Wrong guesses.** Joining alone passed seven runs of eight. An empty tail was still open when it was deleted, so a standby lost one inode at each start. Writing on in the old tail would need no file at all, but no start writes over what may be torn.

**Tests.** `TestReadsGoOnThroughManyRestartsWithNoFreeInodes`, and two in `segments/tests/crashes.rs`. Once, by hand, three keepers restarted 80 times and kept their files.

**Cost.** On such a disk, a start copies up to 1 MiB for each shard, and each deletion takes two syncs. Other disks see one more `fstatvfs` for each deletion.

## What is left

The limits of [a disk that something else has filled](reads-on-disks-that-others-filled.md#what-is-still-open) hold here too, since those last writes are charged to the ballast. The rest is by reading:

- Each failover without a restart still spends some of the ballast, and a log that grows by megabytes in this state still takes files.
- A keeper cannot open its shard if its index was making a new tree at the moment when the last inode went, as with the last byte.
- A user's disk quota, which `statvfs` does not show, is not counted.
- A file system that reports inodes in use and none free, although it has no limit, would count as full.

## Joining spent the ballast

**Who found it.** An independent check of that fix.

**How it showed.** With the bytes and inodes of ext4 both taken, and eight shards, reads stopped at a keeper's 22nd restart. A full XFS joined at every start, though it lacked no inodes.

**Cause.** A join paid for its copy from the ballast, while the originals' blocks went to whoever had filled the disk. One that met a full disk left its partial copy. And XFS reports few inodes when it has few blocks to make them of.

**Fix.** A node saves inodes only while it has no more of them than free blocks. The blocks of a file that it deletes meanwhile go back to the ballast. A copy that fails is removed.
In one run, the keepers then had 680 KiB of ballast left after 22 restarts.

**Tests.** `a_disk_that_lacks_blocks_first_spends_none_on_saving_inodes`, `a_join_that_meets_a_full_disk_leaves_no_file`, and the ballast's own.

**Wrong guess.** That joins were why an acceptor's restart on full XFS costs 252 KiB, so that reads stop at the 18th. The build before joining spends the same, and so does this one.
XFS wants about that much free for any change, and whatever filled the disk then takes what the change did not use.
