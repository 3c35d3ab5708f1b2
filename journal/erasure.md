# Erasing one patient

## The problem

A deleted record stayed readable in the history for a week, and on a quiet cluster its key stayed in old headers for ever. The only tools were Compact, which takes
everyone's history, and a change of the site key, which forces a pass. Neither said when the bytes had left the disks, and any backup brought the record back.

## Taking it out of the history

| option | why not |
|---|---|
| Delete, then Compact | Everyone's history goes, every lagging watch is cancelled, and each backup gets a gap. |
| A list of hidden prefixes, and let the sweep come | Every read pays for the list, and the bytes stay for `history_age`. |
| A key for each patient | The store does not know what a patient is. Names and small values would need a second encryption. |
| **Remove the key's row, and then its chain of versions** | Chosen. Reads pay nothing. |

Housekeeping does it, 1,024 keys with a batch, so it needs no client and survives a failover. Four things had assumed that history loses only its oldest end:

- **The counts** of past revisions. The buckets over the prefix forget those, and are scanned instead.
- **The sweep's read-ahead,** which would have freed a version twice. A counter of edits outdates it.
- **The sweep's jump over runs of inserts.** With whole runs erased it fell behind in its list of runs, jumped *backwards*, and counted versions twice. Reading did not find this; a seeded test that ends with
  `history_bytes == 0` did.
- **The backup's proof** that no revision is missing. Allowing holes would have given that up. So for an emptied revision it is told that the empty key was deleted.

## Watchers

An application that caches a patient must hear of the deletes, but a delete event names the key. So the deletes stay in the history for one second.
A watch that comes later, and may have seen the records, is cancelled as compacted.

Cancelling at its start was simpler, but then no wide watch could replay other patients' changes across an erasure. So it runs up to the erasure's revision first.
A watch skips revisions that the log's tail says do not concern it, and could have skipped that one. A page now warns it, and it stops skipping.

## Knowing that it has left a disk

The trim point is not enough. Old entries also lie in a segment that is partly live, in spare files, and in the unused end of a recycled file, and old rows in the index until
its older tree is merged. A fixed wait would have been a guess. Each node now reports `purged_below`, the least of all those, and the command compares it with the erasure's last slot.

That accounting showed a leak: a spare segment could become a file of values, which on an idle cluster stays open for ever with old headers in its end. A spare now passes only to a file of its own kind.

Passes for erasures are 20 s apart at least. An acceptor purges only after its trim point has rested for 10 s, so a steady stream of erasures on a small log would have starved it.

## Backups

Rewriting packs would need the whole backup read and written for each erasure, and entries are chained. So the packs stay until they are pruned, and `restore` filters by prefix and revision.
The plan had been a list in every entry. At 2,000 erasures that is 100 KB a second, so it is one object, and each entry holds only its length.
That also covers a damaged end of the backup, behind which a later erasure could have hidden.

The prefix is kept in the clear, inside the encryption. A hash would not hide a patient's number, since all can be tried.

## With `shamir`

A keeper stores a value's key beside it, so the pass left large values readable. The command said so, and succeeded.

| option | why not |
|---|---|
| Derive the noise from a second key | Values that were dealt before need the old key for life. |
| `redeal` | Seven times all the bytes across the WAN, and a file with old and new values still waits. |
| Overwrite the key in place | Everything counts on a file's bytes never changing, and a torn block would harm its neighbours. |
| **After each pass, rewrite the files that hold a dead value** | Chosen. It is local, and reuses the paced conversion of old files. |

A keeper does not know which dead values were erased, so after uniform overwrites that is every file: nine hours for 2 TB, by arithmetic. It takes a file only while no compaction runs, since one that has
chosen its survivors would carry the dead into a file that is already passed. It recycles no file meanwhile. The price is a release that ends early, which providers see.
With ten of 10,000 records erased, each keeper's files went from 10,000 values to 9,990 before the acceptors had purged theirs, at 12 s.

Reading that code showed that a spare file of *values* counted as holding the oldest entries. So `erase` could have waited for as long as a load kept the compactor busy. A run at 2,500 writes/s had no spares, and did not show it.

## Speed

One run of `scripts/audit-speed /dev/shm 100000 80000 15` on a 32-core VM, at a4c2feab: one patient was unreadable after 1.16 s, and off all disks 0.5 s later (10.5 s on a small, fresh cluster).
100,000 records were unreadable after 2.6 s. Steps have since been capped at 32 KiB of keys, and that was not timed again.

The eight mutants of `mutants/erasure.toml` apply, but have not been run.

## Left undone

- Marks of branches keep partitions' names. Keepers remember marks, so removing one could let a range pass over a key.
- No pass over 2 TB of headers was timed.
