# Backups

## The problem

Tried as a hospital's operator would, a mistaken delete was beyond undoing after 17 s: the history had passed it. And nothing outlived all the
machines. `recover` needs three acceptors' folders. The aims were 500 MB/s each way, at most 5 s behind at 40,000 writes/s, and no write held up.

## A client, and not a follower of the log

The first design was a follower of the log without a vote: a checkpoint of rows, the sealed values as they are, then headers as they commit.
It was not built.

| | a follower of the log | a client, with Range and Watch |
|---|---|---|
| Code in the keeper | A new kind of member, with a feed, a pace and rules for releases | Routing by `blindlog-shard`, a date on each change, one row |
| Can hold up a write | Unless every one of those rules is right | No: a slow watcher already just falls behind |
| Its format depends on | Rows, batches, headers and sealing, all of which changed in this release | etcd's `KeyValue` |
| One patient | Replay headers into a store, then read it | Read the indexes of packs |
| Another number of shards, or no shard key | No | Yes |
| Cost for each byte | None | The keeper opens it and the backup seals it: two passes of AES-GCM |

Reading and loading are shared with `import`, in `transfer`.

## A copy that needs no history

A snapshot at one revision cannot work at Larkspur's size. 2 TB take 67 minutes at 500 MB/s, and its history of 500 GB lasts 26 minutes at the
peak. Pinning history for a backup would let it fill the keepers' disks. So the scan reads each page as it is at that moment, while the changes are
followed from before its start. A key that did not change was read correctly, and any other is among the changes. It also makes a killed scan resumable.

A restore reads changes newest first and takes the first of each key, then the scan for the rest. Replaying forward would write up to three times the
bytes, and load changes that the scan had already seen. The price is a set of 16-byte fingerprints of the changed keys, and no history in the new cluster.

**A difference** lists every key with its revision, and stores only values newer than what was followed. So the writer never reads its own backup, and
deletes need no record. Merging the listing with the backup's state would store less, about 1% of a full copy less, but needs that state in order of keys.
A scan that is itself overtaken leaves a step: below this key, all up to that revision is held. So each try has less to do.

## Which revision is a time

- Sampling the revision gives nothing between two nightly runs, and the commonest need is "run the backup now, and go back to before the mistake".
- Each version already has a date, for `history_age`, but only in seconds.

So a change is dated by the earlier of its arrival and the end of its second. Both are upper bounds, so a restore never has a later write.

Across shards there is no common order, and making one would stop writes. Each shard is cut by the same time. A new cluster has another shard key, so
records land in other shards: they keep their numbers, and every shard goes on from the highest revision. A watch that resumes from a lower one is told
that it is compacted. So the backup need not hold the shard key.

## The chain

Entries are numbered, and created only if absent, which S3 and a hard link both offer. That fences a second writer without a lease or a clock. The wait
of 5 s only decides which of the two gives way. Each object's AES key is derived from its name and a salt, so nothing opens elsewhere.

The head is there so that a lost newest entry is noticed, and so that nothing needs a listing: a month is 2.6 million entries. A provider that puts
back an old head and drops what follows cannot be caught from the backup alone.

A cluster that is emptied and restored under the same `cluster.toml` has the same id, and may pass the backup's revision with other changes. Neither
the id nor the revision shows that. So the shard's note holds a random id of its log.

For erasure, the newest entry has a reserved list, every restore begins at that entry, and this release refuses a backup whose list is not empty.
One case is left to decide then: with `--at`, damage at the end is passed over, and a later erasure could lie there.

There is no compression: sizes would then tell the provider about the contents.

## Keeping up

One watch gets at most 12 MiB for each confirmation of its rights, which takes 20 ms, and reads the next pages only afterwards. It also read old values one
at a time. By that arithmetic it could not gain on 330 MB/s. So a watch can name its last revision, a backup keeps six open on successive stretches of 2,000
revisions at all three keepers, and a page reads its values side by side. The stretches are opened before they exist, so catching up and following are one mechanism.

On three cores that the cluster and much else shared, with the `larkspur` delays and all in memory, neither change gained anything:

| 410 MB, the whole command | s |
|---|---|
| Changes, in one watch | 3.5, 3.1, 3.2 |
| In six | 3.1, 2.9 |
| And values side by side | 3.4, 2.9 |
| A full copy | 1.1 to 1.7 in ten runs |

Those cores were the limit. The keepers took 2.3 CPU seconds for the changes and 1.5 for the copy, and the backup 0.9 for either.
What each change gains on enough cores was not measured.

## Measured

`scripts/backup-speed /dev/shm 150000`, three times on one 32-core VM whose host took 10 to 16% of its CPU: ten nodes, the `larkspur` delays, 8 KiB records, a folder in memory.
Times are of whole commands, and include about half a second of starting and ending.

| | three runs | aim |
|---|---|---|
| A first copy of 1.2 GB | 455, 423, 455 MB/s | 500: missed |
| Catching up on 2.6 GB of changes | 485, 485, about 500 MB/s | 500 |
| Behind at 40,000 writes/s, at most | 1.5, 1.7, 1.3 s | 5 |
| p99 of those writes, alone | 67 ms, 50 ms, refusals | |
| And with a backup, which also began a full copy meanwhile | 82, 71, 51 ms | 10% more: missed in two, and the VM's own spread is wider |
| A restore of 1.2 GB | 241, 223, 241 MB/s | 500: missed |
| Verifying it | 0.1 to 0.2 s | |
| Comparing a prefix of 630 records | 0.1 s | |

Reading the backup is not a restore's limit, as the verifying shows. A load keeps 16 MiB in flight, which is 240 MB/s if a step takes 70 ms. That is the first thing to try.
S3 and real disks were not timed.

## Ten times the size

7187d96c with its constants made settable, on a quiet 32-core VM, in memory. Each figure is one whole command, with its start.

| a first copy, MB/s | 3.3 GB | 12.3 GB |
|---|--:|--:|
| **As it is:** 12 pages of 2 MiB in flight, and one connection to each keeper | 443; 512 | 525 |
| Each page decoded in a task of its own | 504 | |
| Keys listed 32,768 at a time, not 8,192 | 529 | |
| 36 pages in flight | 799 | |
| 36 pages, in their own tasks | 862 | |
| And three connections to each keeper | 1,092 | |
| And the longer listing | 1,092 | 1,293 |

So the limit is the 24 MiB in flight, and the machine is 87% idle. The 443 and the 525 were each the first copy of their size, and had three or four times the kernel's CPU, probably for fresh memory.
We had guessed that the command's start explained the miss. It explains only a part.

More in flight was not adopted. `import` shares `PAGES_AT_ONCE`, and neither its memory, nor slow links, nor what a faster copy does to the peak's latency had been tested with it.

| into an empty cluster, MB/s | 3.3 GB | 12.3 GB |
|---|--:|--:|
| **A restore as it is,** with 64 MiB in flight | 449; 482 | 480 |
| With 32 MiB | 449 | |
| With 128 MiB, and twice the connections | 455 | |
| Puts alone, by `bench --load` | 745; 214 as the VM's first work | 478 |

What is in flight no longer matters. In a restore of 6.8 s the leader's executor was busy for 4.6, and the leader waited for it for 4.2. A put's value is sealed and spread by the keeper that took it.
A load's values travel to the leader and are sealed under the executor's lock. Treating them like a put's is the next step. It changes a command that keepers send each other, and was not built.

## What following costs

`scripts/backup-cost --dir /dev/shm --pairs 8 --seconds 2` gives one cluster 40,000 writes and 20,000 reads a second, in turns with and without a backup. The bounds are the sign test's, at 95% or more.

| median of eight turns | without | with | change within a pair |
|---|--:|--:|--:|
| Writes' median, ms | 35.0 | 37.3 | +7%, between 5 and 16 |
| Writes' p99 | 44.8 | 50.2 | +15%, between 5 and 28 |
| Reads' p99 | 34.4 | 38.4 | +12%, between 2 and 21 |
| The nodes' cores | 17.4 | 18.7 | +7%, between 1 and 15 |

Writes' p99 rose in all eight pairs, and by over 10% in five. So the cost is real, and probably over the aim. The backup shared the 32 cores with the ten nodes and the load, and a copy at that rate takes about one.
How much would remain on separate machines was not measured.

## What the checks found

- A model runs the writer's steps in any order, with deaths, gaps, new copies and pruning, and restores every third moment. It found nothing. It and its neighbours catch all nine mutants.
- The stretches first dropped a read that was also the only thing to report compacted history, so a backup that was behind hung. The test of a difference caught it.
- A folder that was emptied under a running backup went on taking entries, and looked fresh. The writer now rereads its generation's first entry.
- An independent check found that a changed byte in the last entry's header passed for a wrong key and hid earlier times, that a head of 1 GiB was read into memory,
  that another cluster's backup under the same key could be put in place unnoticed, and that a backup which was put back was made up for in silence. All four are fixed.
