# UJ1, UJ2: a shard that an acceptor had not opened passed for one that it did not have

**Who found it.** An independent check of the fixes of UH1 to UH8.

**How it showed.** `erase` gave its all-clear while a drained acceptor had every share: as that was starting (UJ1), or while a full disk kept its shards closed (UJ2). `rebalance --drain` then said to stop it, with no warning.

**Cause.** An acceptor answers before it has opened its shards, and its status listed only the open ones. The commands took any other to have no folder.

**Fix.** Its status has the `left_over_shards` that a keeper's already had: those with a folder that are not open. The commands wait for such an acceptor. If it has no room, they name it instead, as one that is away.

**Test.** `a_folder_that_an_acceptor_has_not_opened_is_not_taken_for_none`.

**Cost.** One more key in an acceptor's status, which older programs ignore. An acceptor of 0.2.0 lacks it, so check the disks once all nodes run this release.
No keeper calls a drained acceptor, so one whose shard was closed may need a restart once it has room. Until then `erase` waits, and names it.
