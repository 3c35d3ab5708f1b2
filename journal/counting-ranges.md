# Counting a range without visiting it

## The problem

etcd's `count` is that of the whole range, whatever the limit, and clients page by it. `records/range.rs` visited every key for it. An independent measurement
of a8e91248 gave 9.6 s for a page of ten among 12 million keys, and 100 s among 168 million. The aim was 100 ms at 250 million, at any revision that
history holds, with nothing added to the executor.

Past revisions are the hard part. Inserts make no garbage, so every revision of an import stays readable for `history_age`. A count is then a question in two
dimensions: how many creations, less deletes, have a key in this range and a revision up to that one.

## The options

Only the last was built. The figures for the others are arithmetic, for 250 million keys inserted in random order, and a scan of 0.5 to 1 µs a row.

| option | why not, or why |
|---|---|
| Counted rows in the log, as a tree of buckets | An insert would read and write two or three more rows on the executor, which has 4 µs for a put. Each goes to ten nodes, and is cleaned again. It knows only the present, and a folder of 0.1.0 would need a pass through the log. |
| A count for each block of each table | Runs overlap, and a row cannot tell whether it hides an older one. A row could carry +1, 0 or -1, but the library's merges drop the older row instead of adding the two. |
| Present counts, corrected by scanning the versions since the revision | History may be 60 million versions, or all of an import: 30 s and more. |
| A copy of all counts every 32,000 versions, and a scan to the next copy | 80 to 150 MB with buckets of 24,000 keys, and some 35 ms a page. I had nearly chosen it. But an old copy has old fences: after an import in the order of the keys, its last bucket holds every later key, and must be scanned. |
| **For each present bucket, the revisions of its creations and deletes** | No scan of versions. One function, which reads a bucket's rows, builds, splits and checks. It also tells which buckets were empty, so a page at an old revision skips them. It costs one to three bytes of memory for each change that history still holds: about 0.7 GB after that import, and nothing once it is compacted. |

## How it works out

- **No lookups.** A version's own row says whether it created or deleted its key. One whose revision is not new was moved by cleaning. So the applier decodes three fields
  of each version, and searches a B-tree only for a creation or a delete.
- **No snapshots of the counts.** They answer for any revision, so all snapshots share one copy under a mutex, which nobody holds for more than 256 buckets or writes.
- **Unknown is always allowed.** A bucket that cannot answer for a revision is scanned. That one rule covers a folder of 0.1.0, a refilled keeper, an old snapshot, and a key that was created and deleted a million times.
- **Only the present is saved**, some 50 bytes a bucket, in the same table as the checkpoint's rows. It so has the index's checksums and its atomicity, and rot is damage like any other. Saving the past would write up to
  0.7 GB again and again. After a start the maintainer recounts each bucket, which was wanted as a check anyway. Until then, a revision from before the start is scanned in the buckets that have changed since.
- A recount that disagrees logs an error and wins. It is not damage, since a bug of ours would then make all keepers start over at once.

## What I got wrong

- **Buckets of one size.** With up to 8,192 rows, a page took 8 ms in a store of one million, nearly all for the scans at the two ends. Those cost `B` and the sum costs `N / B`, so buckets now grow with their number,
  from 512. On four busy cores a page from a random key went from 7.9 to 3.4 ms (one run each, beside writes).
- **Joining two buckets when the key between them is swept.** A fence is a key, so it must go with its record. But the index keeps marks of deleted rows for a while, and joining put them among live rows. A purge was quick to page
  over until it was compacted, and slow after. Now the fence moves to the next row, or to just after the one before, and the marks end up in an empty bucket.
- **Trusting the random test.** It missed six of ten removed safeguards, among them the race between a split and the applier: a wrong split keeps the total right. Each has a small test of its own now, and all ten are caught.
- **Tests that used a count as their costly request** became easier, and only one of them failed. Those in `verify/scenarios` now filter by revision, which still visits every key.

## The sweep

The sweep passed every version in order, 200,000 a second, so a delete after an import of 2 million freed nothing for 9.6 s. The applier now notes each run of 1,024 or more inserts, and the sweep jumps to the end of a run that is due.
A row in the log for each run would also serve a refilled keeper, but costs the executor a field and the format a change. Runs from before an upgrade or a refill are still walked.

## RangeStream

Paging through Range would confirm and count each chunk, which across the WAN is 3 MiB for each 20 ms or more. Holding one snapshot would let a slow client stop all cleaning. So the stream confirms once, and reads each chunk from a
fresh snapshot at the first one's revision. One read ahead was enough for the aim of 500 MB/s.

## Measured

`cd verify && TMPDIR=/dev/shm go run ./size -records N`: ten nodes in memory on a quiet 32-core VM, the stock Go client, pages of ten beside 16 writers, every count of the whole range checked.
Times are in ms, as median and most of up to 200 pages. A cell lists each run; the two were on different VMs. a8e91248 had time for only a few pages of each kind.

| | a8e91248, 2 million | 2 million | 20 million |
|---|--:|--:|--:|
| The first page | 1,183 | 6.5, 20; 4.7, 6.7 | 8.4, 15; 8.9, 13 |
| From a random key | 991 | 5.9, 8.7; 4.3, 7.1 | 8.0, 14; 7.6, 13 |
| The last page, descending | 1,722 | 7.3, 10; 5.6, 8.4 | 10, 16; 11, 17 |
| `count_only` at a random revision | 4,070 | 8.5, 12; 6.5, 9.6 | 18, 28; 24, 38 |
| A random key and revision | 3,152 | 7.5, 15; 5.4, 8.3 | 13, 24; 17, 39 |
| The first page, after all keepers were killed | 1,794 | 4.4, 11; 3.4, 5.2 | the run was out of time |
| From Compact until deletes are freed | 9.2 s | 0.1 s; 0.1 s | 0.1 s; 0.1 s |

The import ran at 352,000 records a second, against 271,000 for a8e91248 on the same VM. That includes all other changes since, so what the counts cost an insert is not known by itself.

`cd verify/stream && TMPDIR=/dev/shm go test -run - -bench Export -benchtime 3x` streamed records of 8 KiB at 660 MB/s from a store of 20,000, and at 666 from one of 200,000. That is one stream over loopback with TLS, from memory.

## What is left

- No store of 250 million was loaded. It would have about 45,000 buckets. The sum over about 12,000 took 9 to 15 ms at a past revision, so I expect 45 to 70 ms for a count there, and over 100 at worst. At the present one I expect 15 to 25. All of this is with the index in memory.
- A page at a revision when few of today's keys existed scans one bucket for each record, if they were inserted in random order.
- A range inside a write does not skip empty buckets while earlier writes are uncommitted.
