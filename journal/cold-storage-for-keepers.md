# Cold storage for keepers

## The problem

[Acceptors had cold storage](cold-storage.md), but each keeper still needed a disk for all records. The same `values::cold` and `buckets` could not simply be attached to it.
The store took a value that it could not read for a failed disk, read values on threads that commits wait for, erased every unknown file when it started over, and called a purge done once the local files were gone.

## How a cold value is read

| option | why not, or why |
|---|---|
| Read it where the disk is read | The executor runs a warmed command again with `Wait::ForDisk`, and a redeal reads on the ordered thread. One cache miss would hold all commits for 20 ms, or 3 s. |
| A third `Wait`, and a pool for it | Every caller would need a second way to wait, beside the one for missing values. It would still need that one when the bucket is away. |
| A job of the pure keeper | Each read would cross the keeper's thread twice, and a slow bucket would look like a hung disk. |
| **A cold value is a wanted value** | Reads, watches, parked writes and housekeeping already handle `Error::Missing`. The `Demand` gets a second queue, which `keeper-server/cold_reads.rs` serves. What the bucket fails to give, or has not given in 250 ms, moves to the first queue. |

A value that is passed on gets a new serial number. With its old one the leader would think that the keepers had had their round, and would show the read to the acceptors at once.
With cold storage off, a read tests one flag for each copy, and the fetcher is a task that is never woken.

The price: a cold read runs twice, and the second run takes a new snapshot. A transaction's rehearsal drops its want, so a very quick bucket may be asked twice for that value.

## Decisions

- **A keeper's reads leave out what is away.** An acceptor's answer without a value denies it, so there the read fails. A keeper's answer denies nothing, and `Values::absent` alone decides what is lost. One switch, `omitting_away`, covers feeds, refills, challenges and the opening.
- **Pool jobs, the scrub and compactions do wait for the bucket**, and that wait is not counted as a stall. Otherwise a job that waited 3 s for a hung bucket would pass the 600 ms after which the disk counts as slow, and the 1.05 s after which the keeper counts as unable to vote.
  A flag for the whole store would have hidden a hung disk behind any steady cold traffic. So each job counts its own waits.
- **A purge asks for a sweep.** It is done after a listing that began later has deleted all strays, and the objects that had no stub then are gone. A folder that is bound waits even before its mover exists, or a restart would skip the wait.
- **Closing a store stops its mover without waiting for the bucket.** Holding the maintainer's lock for a whole step would have delayed a start-over by an upload's timeout. One lock in `keeper-server/cold.rs` keeps the old and the new mover's steps apart, since one would delete the other's new objects as strays.
- **A redeal waits for cold values**, 32 MiB at a time. It used to leave a missing value to the next lap, and every lap would have found it cold again.
- **A shard that leaves takes its objects along.** Its folder is the only note of where they lie, so it stays until they are deleted.
- **No cache on the disk.** A value that was read stays in the cache in memory. A second cache needs its own eviction, accounting and erasure, and no load has asked for it yet.
- **The quota counts the disk, and the bound on garbage counts both.** So the bucket levels off by the rule that the disk had.

## Measured

From a crowded machine, on a build with little optimization. All ten nodes, the client and SeaweedFS shared two cores, behind a proxy that added 20 ms to each request and counted them.
There were 168 MB of 8 KB records, `hot_bytes` of 16 MiB at keepers, files of 2 MiB, and a cache of 1 MiB. Each figure is of one run.

| | result | target |
|---|---|---|
| Requests for a cold read | One, by a test. Through S3, 3,272 for 3,200 reads, with the scrub's. | One |
| Median of a cold read, at the leader and a standby | 28.0 and 28.6 ms, with the bucket at 22.7 and 23.1. A hot read took 1.6. | At most 5 ms more: **missed by 0.5 ms** |
| A range of 11,110 records, mostly cold | 404 requests, 2.6 s | |
| The leader's and three acceptors' buckets hang for ten minutes | 21,115 writes, p99 26 ms, slowest 106. 18,680 reads at the leader, none failed, p99 62 ms, slowest 324. No election, and no value missing. | Met |
| All ten buckets hang for 20 s | Writes' p99 18 ms, against 21 without. No election. | |
| Six rounds of overwrites, with folders for buckets | A keeper's bucket held 313, 311, 304, 312, 308 and 301 MB, and its disk 11 to 14. An acceptor's held 101 to 107. | Met |
| The same through the proxy | Bucket and disk together held 340 to 370 MB, but 270 of that stayed on the disk | **`hot_bytes` was not kept** |
| Refilling a keeper, an acceptor, and all keepers from acceptors | 2.6, 1.2 and 14 s | Not compared with the bucket's own rate |

Under overwrites through the proxy the mover fell behind. The two cores were full, and it also deleted objects one after another before each round of uploads. It now deletes eight at once. In a second run the disk held 36 to 43 MB in the last three rounds, which is still above the bound. That run wrote only 700 records a second against 1,200, so it does not show what the change gains.
The peak's p99 and CPU were not measured.

An idle node read 5 to 10 MB a second from its bucket, in 13 requests, and the leader made 12 more for challenges. That is the scrub's least pace.

## What the tests found

- The first test of erasure passed without the wait for the sweep, because its mover always ran before the next look. It now lets the store work without a mover.
- A file ends only between slots, so a keeper passes `hot_bytes` by one batch. That matters only near the least setting.
- `inspect` said nothing of the objects that it had not seen. It now counts them.
- `campaign -hot` passed two soaks of 77 faults in all, on a build that allowed `hot_bytes` of 64 KiB, two rounds of fetching, and one of erasure twice. Six runs of other rounds stopped because they look for files on the disk, and need to learn about objects.
  Two ran out of time at the lowest priority. One of those was run again, and got past that step. The other rounds were not run.

## What is open

- A leader whose bucket is away cannot backfill an acceptor with cold values, and does not hand over for that.
- A slow bucket slows the maintainer, since the scrub and some compactions run there.
- A refill is held back only by the disk's room, and `recover` writes all records to one disk.
- A put that has timed out may arrive after a purge has ended. The next listing deletes it, within ten minutes.
- A node whose `cold_storage` is removed while its bucket is away, and which has no cold file left, only logs that objects may remain.
- The cluster simulator has no bucket, so `cold_reads.rs` and the counting of waits are tested only with real processes. No kept test covers the 250 ms, or that a hung bucket causes no election.
