# Reads that waited for room stopped every client's writes

**How it showed.** One client asked for twenty ranges of 5 MiB, and read no answer. With a disk bound of 32 MiB, another client wrote 23 MiB, and then no write got through for over 5 s.

**Found by** an independent check of [the ceiling](slow-reads-and-the-disk-bound.md), by reading, and then on real processes.

**Cause.** A read took its snapshot first, and then waited up to ten seconds for room or a thread. No garbage leaves the disk while an older snapshot lives, and since the ceiling
writers wait for that at the bound. So a slow reader could stop a busy shard's writes, again and again.

**Fix.** A read that must wait keeps only the store in which it was confirmed, and takes its snapshot once it can run. Any later state is as right, and rights are checked against that state's.
The same goes for reads that another keeper forwards, and for a watch's beginning and pages.

**Test.** `TestReadsThatWaitForRoomHoldUpNoWrite` failed before, and passes now. The forwarded reads and the watches were changed by reading, and have no test of their own.

**Cost.** One more snapshot for each read that leaves its connection's thread.

**What remains.** A read keeps its snapshot while it *runs*. Writers wait for it if they fill the rest of the bound meanwhile: about 150 MB at the default floor, and a 28th of a larger bound.
