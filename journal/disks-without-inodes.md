# Disks with free bytes and no free inodes (A17, O3)

**How it showed.** Something else took every free inode of three acceptors' or all keepers' disks. Reads stopped, with no failover or restart, until there were inodes again. Nothing was lost, and no node exited.
For the acceptors `status` blamed a `slow link`. For the keepers it said `Waiting for a keeper:  are all down.`

**Who found it.** A tester of the core. The new test then showed that two keepers whose stores were closed were counted as spares.

**Cause.** Nodes watch only free bytes, so none was low on space. The next new file failed with ENOSPC. An acceptor then closes the shard, and a keeper its store, and each keeps trying to open it again.

- An acceptor answers no pings for a closed shard, which a keeper takes for a slow link.
- A keeper with no store reports a blank status. `status` took its empty membership for the shard's, and saw nothing in it against being a spare.

**Fix, of `status` only.** A blank status gives no membership, and is no spare. If the shard cannot serve without nodes that answer but do not have it open, the last line names them and points to their disks.
The keepers' lines then leave out their own guess at the cause. Their logs and monitor ports may still give it.

**Test.** `TestStatusNamesTheNodesThatHaveNoFreeInodes` fails for both roles without the fix. It does not check the count of spares.

## What is still open

Reads stop. `TestReadsGoOnWithNoFreeInodes` shows it for acceptors, and is expected to fail. Both tests are skipped, and say so, without the right to mount.
By reading, a user's disk quota, which `statvfs` does not show, goes the same way.

No fix was tried. Counting free inodes as space would refuse puts in time while the nodes use them up themselves. It would not help once something else has taken the last one:
a node would need files set aside, as it has a ballast of bytes, and a keeper's index makes its own files.
