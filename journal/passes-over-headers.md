# A quicker pass over headers

A new site key, a redeal and a full disk all wait for a pass, which rewrites every live row. At 105,000 records a second that is 40 minutes for 250 million. The aim was five times that rate.

## Where the time went

A profile of a pass over 1.5 million small records, in µs of CPU for each row. A record has two.

| stage | µs | threads |
|---|--:|---|
| Looking each row up, to see whether it lives | 2.4 to 3.4 | one |
| The executor | 0.65 to 0.9 | one |
| Merging the index, on each keeper | 0.6 | one for each tree |
| The memtable, the checkpoint and the applier, on each keeper | 0.8 | three |

Also, a reading job read up to 3 MB of headers, kept 2,048 rows, and left the rest to be read again.

## The options

| option | |
|---|---|
| **Judge on up to eight threads, and keep all that was read** | Built. A steady load has one job out as before, since more start only when rows queue. Chunks have 4,096 rows, not 2,048, since an idle leader takes one each 3 ms. |
| Sort many rows, so that they share blocks | At 250 million keys there are 4 million blocks, so a heap that fits in memory shares few. |
| One scan of the index that marks the live rows of each slot | A row knows its offset, not its number, so the bitmap takes 780 MB. Eight scans with an eighth of it each take as long as the lookups. |
| Rewrite in the order of the index, and read no headers | No lookups at all. But nothing can be trimmed until the end, so headers need twice their room, and each small body is a random read. |

## Measured

`cd verify && TMPDIR=/dev/shm go run ./size -records N`: ten nodes in memory on a quiet 32-core VM, with the pace lifted to 1 GiB/s and no other load. Records a second, from the start of `blindlog redeal` to its end.

| | 2 million | 20 million |
|---|--:|--:|
| a8e91248 | 168,000 | not run |
| Now, on the same VM | 506,000 | 248,000 |
| On another VM, a little earlier | 342,000 | the run was out of time |

**The aim is missed:** it is three times as fast at 2 million, and the cost is not linear. The figure includes the new executor, and the threads were not timed by themselves.

## What holds it

We read each thread's CPU during a pass, and removed the limits one by one. Each figure is one run on a quiet 32-core VM, and the last three rows ran on a second one.
They time `blindlog redeal` itself, in records a second. The aim is 840,000.

| build | 1 million | 10 million | cores that judge, at 10 million |
|---|--:|--:|--:|
| One chunk out at a time, as today | 368,000, with 74e06714 held to one | [265,000](larkspurs-size.md#three-smaller-changes), earlier | |
| Two chunks out | 521,000 | | |
| Three (74e06714) | 602,000 | 295,000 | 4.7 |
| A job that has ended gives up its place at once (13653e1f) | | 350,000 | 6.3 |
| That, and blocks that are read once stay out of the cache (4e095fe1) | | 436,000 | 7.9 |
| 13653e1f with 16 judging jobs, and twice the reading ahead | | 514,000 | 10.7 |

**At a million, the limit is the one chunk,** which is executed and then encoded before the next may go. With three out, the executor takes 1.0 s of 1.66.

**At ten million, it is the lookups.** They take 7 µs a record at a million, and 16 to 21 at ten, where the index has outgrown the cache. A live row lies in the oldest run, so its lookup first asks the filter of
every newer one, and the pass itself makes those. In a profile on a crowded machine, filters took a fifth of judging, comparing keys an eighth, and reading and copying blocks a quarter. Nearly all of that waits for memory.

So **five times is beyond this design on this machine.** In the quickest run a record cost 31 µs on the leader and 7 on a standby, or 46 for the three keepers. That allows 700,000 a second on 32 cores, and 260,000 on a leader with eight.
It would take a pass that looks nothing up, such as the last of the options above.

**We had suspected the index's merges.** They take 1.5 to 1.9 cores on each keeper, and the rate followed the judging threads instead.
In four of the five runs above a million, the lead moved as the pass began, which cost some seconds in at least one. We did not find out why.

## Why none of it shipped

All of it was removed again in b5f424ed. It changes cleaning, and the suites for full disks had not run on it in time. On a keeper with eight cores and a large store it would gain nothing.
Keeping blocks out of the cache had gone before, in 707aec79: judging took 181 s of CPU with it and without, though its threads waited less.

The overlap passed the tests of `store`, `records` and `keeper`, the simulator's seeds, and eleven passes over 150,000 records on real processes, beside overwrites and deletes and with two leaders killed.
`TestRedealLetsAShareNumberMove` failed in its one complete run, on a crowded machine: the pass had ended before the second command could join it. We do not know whether the overlap makes that likelier. Its new mutants were never run.

## In 0.4.0

With [a scan instead of lookups](scans-instead-of-lookups.md), the one chunk was the limit again, so **three chunks are out once more.** A chunk is judged again before it takes the executor's turn.
They overlap only in a pass that was asked for, and not while room is short.

**Dead rows are no longer looked up either.** A row without a mark is dropped if the scan added up to the log's totals, and each mark of its slot fits a row of that header. A key that was written since the scan is still looked up.
This gives up one check: a lookup of a dead row could notice an index that had missed a write of the same size. In a large log it did so only if the two writes lay within some 100,000 rows.
The loads below have few dead rows, so this part's gain was not measured.

`verify/size`, with ten nodes and the load on **eight cores of a crowded machine,** which the pass fills. One run each. The second column also has [the cheaper index](cleaning-is-bound-by-memory.md#what-was-changed).

| | f7337536 | now |
|---|--:|--:|
| Records a second, of 2 million | 379,000 | 494,000 |
| µs a record on the three keepers | 13.4 | 9.6 |
| Records a second, of 6 million | 291,000 | 399,000 |
| Uniform overwrites a second during the check after a start, and after it | 63,000 and 84,000 | 67,000 and 82,000 |

**A million a second was not reached,** and 10 million records did not fit the memory that we had. The executor's thread takes 1.6 µs a record with encoding, and its turn was held for 1.4 to 1.6 on these full cores.
So more cores alone will probably not get there: a rewritten row would have to skip the transaction's hash tables.

**The check cost clients 18%, and not under a tenth.** It was not changed. Here three checks share eight full cores, and the index was in memory. Separate machines and a cold index were not tried.
