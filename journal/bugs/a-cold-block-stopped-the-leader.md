# CO1: a leader exited when one block of its index was not in memory

**Who found it.** An independent check of the core.

**How it showed.** On overlayfs, or with a cold cache: `stopping, because ... failed: the read would have to wait for the disk`.

**Cause.** The look-ahead of a run never waits, and one of its reads passed `WouldBlock` on. The keeper took every error of a job but two for a failed disk.

**Fix.** `store::Error::is_fault` sorts every error, in one exhaustive match. The look-ahead is only a hint, and drops any that is no fault. If a run should
still fail with one, the keeper steps down and keeps running.

**Test.** `a_look_ahead_that_would_wait_for_the_disk_fails_no_run`, in `store`. It does not depend on the file system.

**Cost.** None.
