# A crash drops saved writes from the audit trail (K109a, open)

**Who found it.** An independent check of the admitted limits.

**How it shows.** A keeper answers a put, and is killed within four seconds. The record is saved, and the trail does not say who wrote it. [The gap is marked](a-crash-without-a-mark.md).

**Cause.** A write's event waits in the memory of the keeper that took it, as a read's does.

**No fix has been built yet.** These were weighed:

| option | verdict |
|---|---|
| Answer once the event's page is stored | Every write takes two commits, and one that is saved but not answered is still missing. |
| Keep the events in a file of the keeper | Without a sync they go with the power, and in any case with the disk. |
| Put the caller in the write's own slot | Sound. It needs a new form of command, adds an estimated 50 to 100 bytes to each write's header, and work to the executor. |

With the last, the leader would keep those entries until the keeper's own page covers them, and make a page of any that are left, so that each call still shows once.

**Test.** `TestAWriteThatWasSavedJustBeforeACrashIsInTheTrail`, expected to fail. It uses a run's second call, since the first is now stored before it is answered.
