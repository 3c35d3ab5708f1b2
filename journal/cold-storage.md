# Cold storage for acceptors

## The problem

One log could hold no more than one machine's disks. Shards give room, but refuse whatever spans two patients. Values are 98% of the bytes, lie in closed files that never change, and no message says where. So a node can put those files elsewhere, with no change to consensus.

## Where it goes

| option | why not, or why |
|---|---|
| A `Disk` that wraps the real one | It hides too much. A failed read must say "away" or "lost", the compactor must leave a file alone while its bucket is away, and a file that a crash closed needs a table first. All three are facts of `values`. |
| A manifest of objects | A new format, with its own torn writes, and a second list that could disagree with the folder. |
| Bring a file back before it is compacted | Commits would never wait for the bucket. But it needs a second chooser beside the compactor's, and writes each cleaned file to the disk twice. |
| **A stub for each file, in `values`** | The stub's name is the file's, with the object's length and a nonce. Its bytes are the file's table. A truncation renames it, a compaction deletes it, and a release reads it, with the code that was there. |

`values/cold` has the rules and no clock, `buckets` has the settings and `object_store`, and the acceptor adds a hundred lines. Neither of the first two knows a role.

## Decisions

- **Read back, not a checksum header.** It doubles the traffic within the zone, but works for a folder and for any service, and shows that the credentials can read.
- **One request for each upload.** Parts of a multipart upload outlive a crash, and no listing shows them.
- **A nonce in each key.** With keys made from the file's name, a delete that timed out could arrive after the file's next upload.
- **The stub wins if a crash leaves both.** The first draft kept the file. But a retired file may be recycled before its removal is durable, and come back under its old name with another's bytes. So the stub is written under a partial name and renamed.
- **Away or lost.** S3 answers 404 both for a missing key and for a missing bucket. An object counts as lost only if it fails twice while a probe object reads, or a listing lacks it. Even then its values are only marked unreadable: the stub stays until they are replaced.
- **A failed read of an object is never a bad sector.** `read_around_bad_sectors` would have bisected 16 MiB into thousands of requests, and returned zeros for them.
- **A start checks, but does not wait.** If the bucket answers, lost objects are reported before the first vote. If it does not, the node votes. Waiting would let three restarts in an outage stop all commits, and gains nothing: only committed slots are moved, so no vote rests on the bucket.
- **An answer for "away".** Silence got an honest acceptor named after 16 challenges, and an answer without the fragment after five. It now answers with an empty range. A liar can say that too, so it counts as no spare for as long as it does, has an alert, and is named by `status` if it has no cold storage.
  The simulator found that two challenges may wait for the same value, and the first took every such answer.
- **The folder remembers its place.** Otherwise removing the setting would orphan the stubs, and changing it at three nodes at once would drop three shares.

## What it costs

From a crowded machine, with all ten nodes and the load on two cores, disks in memory, and a folder for a bucket. `bench --load 80000` wrote 8 KiB records, three times each way in turn, with `hot_bytes` at 64 MiB and 220 MiB of shares at each acceptor.

| | off | on |
|---|---|---|
| CPU of all seven acceptors, in µs a write | 39, 37, 45 | 56, 67, 73 |
| Writes a second | 11,300, 11,500, 8,600 | 10,600, 9,400, 8,300 |
| Files of values on one acceptor's disk at the end | 215 MiB | 42 MiB, and 1.3 MiB of stubs |

So a move costs each acceptor about 3.5 µs a write: the file is read, written to the bucket, and read back. S3 adds a hash and TLS to that. The peak's p99, the time of a cold read and the pace of a refill from buckets were not measured. A test counts one request for each cold read.

## What is open

- **Keepers** came later: see [cold storage for keepers](cold-storage-for-keepers.md). That work also added tests for `shamir`, `site-key add`, backups, an interrupted `replace` and the search of buckets.
- A compaction that meets a hung bucket waits 3 s, once, and under heavy load that acceptor's writer waits with it. A slow bucket slows cleaning, and so writers.
- A refill is not held back to `hot_bytes`, only by the disk's room.
- Google's and Azure's own interfaces are not built in. Nothing was run against a real cloud, or checked against the clouds' documents.
- Tried once, with no test kept: `shamir`, `site-key add`, a backup and a restore.
- Never tried with cold storage: a real full file system, real power cuts, `declare-lost`, `rebalance`, an interrupted `replace`, lying acceptors, and the secrecy audit's own reading of buckets.
- The cluster simulator has no bucket. The faulty one is in `values/src/cold/faulty.rs`, and the simulator has only the leader's side of an outage.
- The first use of a bucket starts two threads. If the kernel refuses those, the node ends.
- The mover looks at every file at each step. That is fine for thousands, and was not measured for 100,000.
