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

## What holds it now

By reading and arithmetic, not by experiment: only one chunk is out at a time, from the executor's lock until its batch is encoded, which is 4 to 6 ms for 4,096 rows. The executor alone would allow 750,000 records a second.
Two chunks could be out, if their runs took their turns in order. At 20 million a pass is no quicker than an import, which has no chunks, so I suspect the index's one merging thread there. That should be profiled first.
