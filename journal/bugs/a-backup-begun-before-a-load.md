# A backup that was begun before an import never went on (BK18 = UP4, TC6)

**Who found it.** An independent check of the backups, and two of the operator's tools.

**How it showed.** Every run failed with "the source sent revision 7 where 2 was due". After `--abandon`, a follower never reached a later time.

**Cause.** Loaded history has only some revisions. And a sample took the unfinished load's revision, which the shard then never had.

**Fix.** The follower of an empty shard waits until that is open and has a change. If a load has filled it, it takes a difference.

**Test.** `TestARestoredClusterUsesNoRevisionOfAnEarlierOne`, `TestAFollowerGoesOnAfterALoadIsAbandoned`. **Cost.** The times from the import until that difference cannot be restored.
