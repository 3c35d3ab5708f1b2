# A bundle is one transaction, and any prefix can be deleted

## The problem

Of 615 synthetic FHIR patients, 550 have more than etcd's 128 operations. An application had to split them, and a crash left half a patient.
A delete of more than about 200,000 keys was refused.

## The limits

`txn_operations_max` and `txn_bytes_max` are read from the committed configuration for each transaction, and never for a lone put.
Unset, they are etcd's, so an upgraded cluster and `dev` answer as before. The highest are what one slot holds: a command may write 40 MiB.

One record stays at 1.5 MiB. Chunks of a stream, fragments of a watch and steps of a load all count on that, and most clients take no message over 4 MiB.

What broke at that size:

| | fix |
|---|---|
| A connection has 8 MiB for large messages, so a larger one would have waited for ever | It takes all 8, and the rest from a pool of 256 MiB for each client |
| Sealing 32 MiB on a thread that other connections need | Messages over 2 MiB go to the thread for large calls, as those with many operations did |
| 32 MiB can hold 16 million operations, which take 3 GB decoded | They are counted first, and refused past a million |
| A request id kept 16 KiB of answer, or 1,400 puts | Answers over 1 KiB are deflated. Run lengths would have needed no library, but fail when puts and deletes alternate. |
| A repeated answer scanned a revision once for each record in it: a thousand records of one bundle took five million steps | Each revision is scanned once |

The check for duplicate keys, the order of the write set and the pages of a watch were linear already.

## What other clients feel

`go test ./applications -run Timing -timing -v`, with the `larkspur` delays. All ten nodes shared four cores of a machine with a load of 180, so these are upper bounds. A quiet run is [below](#on-a-quiet-machine).

| request | it took, ms | another client's slowest put, ms |
|---|--:|--:|
| 300 guarded puts of 1,500 bytes | 111; 73; 66 | 63; 44; 89 |
| 3,000 of them | 282; 233; 193 | 164; 151; 92 |
| 10,000 of 800 bytes | 546; 377; 426 | 353; 189; 173 |
| 10,000 in 32 MiB | 1,468; 1,273; 1,131 | 659; 610; 783 |
| A delete of 10,000 | 233 | 82 |
| Of 200,000, at one revision | 1,953 | 1,206 |
| Of a million, in pieces | 18,154 | 415 |

So the aim of delaying nobody is missed for the largest bundles: a slot's bytes are ahead of every later write, on each link and disk. The cure would be to store the values in
slots of their own first, and let the transaction name them. That was not built. It needs a value to pass from one row to another, and would not help with records under 1 KiB, which are 70% of real ones.

A call's HTTP/2 window is 128 KiB, so by arithmetic a client 20 ms away needs 5 s to send 32 MiB.

## Large deletes

| option | why not |
|---|---|
| One slot, as etcd does it in one step | A slot holds 40 MiB, and every other write would wait for seconds. |
| A tombstone for the range, at one revision | Every reader of a key, the counts, the sweep and each watch would have to know of it, and one revision's events would pass what a watch can send. |
| The keeper sends one piece after another | A keeper's death leaves half a prefix, and readers see it shrink. |
| **Store the range, delete it in housekeeping, and hold back requests that touch it** | Chosen. It differs from etcd only in taking many revisions. |

Only the last was built. Ordinary requests pay nothing, since the flag lies in the row of counters that each reads anyway. The count in the answer comes from
the buckets at the start, and is exact because nothing else can change the range.

The answer's revision was at first that of a read which waited for the range. An independent check showed that a put could get in before that read, so that
the range was not empty at the delete's own revision, and a watch from the next one missed the put. The last piece's revision is now kept in a row.

### Who could still see half of one

| reader | what it saw | now |
|---|---|---|
| A range at a revision between the pieces. With etcd, one undoes a delete by reading at its revision less one. | Only the records of the last piece, and no error | Refused, with the revisions before and after |
| A lease's list of keys, during the delete | Those that no piece had reached | None of the range's keys |
| A watcher | Each delete once and in order, over many revisions | The same. A mirror holds a part of the range until the last piece arrives. |

Two other answers to the first were weighed. If such a read showed the whole range, a watch from the next revision would miss the earlier pieces for good.
If it showed an empty range, the undo would find nothing, in silence. So it is refused, but only if it would lack a record: a watcher can still read a key just before its own delete.
For that the range stays stored until the sweep has passed it. A read at a past revision pays one more lookup.

### A second look at the delay

The same test on three cores, under a profiler, at a load of over 100, gave other clients 372 to 569 ms beside 32 MiB, and 1,290 ms beside a delete of 200,000.
The executor had 13% of all samples, and its largest item was copying, with a sixth of that. So no one step can be cured. A lower limit for one revision would bound the delay of deletes,
but 0.1.0 gave 200,000 keys one revision, and programs may rely on that. Both stay as they were.

## On a quiet machine

The same test with 7187d96c on a quiet 32-core VM, in memory and with all ten nodes on its one disk. *Bare* is those bytes alone: TLS to two receivers, a third each to seven more, and a synced write at all ten.
A put that is ordered behind them needs about that, and its own 25 to 30 ms. The bare times may include a TLS handshake, which the test now keeps out.

| ms | it took, in memory | another's slowest put | bare | that put, on the disk | bare |
|---|--:|--:|--:|--:|--:|
| One put | 30; 27; 25 | 25; 29; 28 | 0 | 27; 25; 30 | 1 |
| 300 of 1,500 bytes. Real patients have 310 resources on average. | 38; 35; 34 | 27; 26; 27 | 3; 2; 2 | 27; 27; 28 | 4; 4; 3 |
| 3,000 of them | 154; 99; 104 | 66; 43; 42 | 11; 14; 12 | 74; 35; 33 | 17; 20; 14 |
| 10,000 of 800 bytes | 292; 228; 191 | 83; 90; 78 | 32; 25; 18 | 138; 91; 72 | 30; 26; 39 |
| 10,000 in 32 MiB | 519; 542; 522 | 212; 116; 110 | 63; 62; 54 | 185; 170; 183 | 109; 107; 100 |
| A delete of 10,000 | 98 | 39 | | 44 | |
| Of 200,000, at one revision | 1,100 | 604 | | 719 | |
| Of a million, in pieces | 9,591 | 297 | | 230 | |

So most of the second that was seen before came from the crowded machine. For the largest bundle, 25 to 55 ms are ours, and 120 in one first run. That fits executing 10,000 operations in order. A profile showed no step
that stands out, and nothing was changed. These links have no cap: by arithmetic, the 145 MB that go out for 32 MiB take 0.12 s at 10 Gbit/s, and 1.2 s at 1.

The delay of a delete is ours, at about 3 µs a key. On a crowded machine copying was 22% of the executor's samples, comparing keys 12% and the write set's table 9%. Only a lower limit for one revision would remove most of it.
