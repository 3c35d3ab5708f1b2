# Serving first, and refilling behind

## The problem

A keeper answered nothing until it had every value. After both sites are lost that is 2 TB from the providers: 48 minutes at the 702 MB/s that
[we measured in memory](repair-in-windows.md), and hours on real links. The rows are a fiftieth of that. One rotten value also stopped every read at its keeper
until it was back, and a write that read it ended the leader's term.

## How a request waits

| option | why not |
|---|---|
| The reading thread blocks, as for a disk. No caller changes. | 20,000 reads/s at 30 ms take 600 threads, and other cold reads wait behind them. The snapshot stays pinned. A value that is released meanwhile never comes, so a retry is needed anyway. |
| The request names addresses, and they are put in the cache | A range can be larger than the cache, and would evict its own values before its next try. |
| They go to the front of the refill, and to the disk | Each value that is written out of turn begins a file. The refill also begins only after the census. |
| **The error carries a `Wanted`.** Values are fetched while it lives, and stay in memory until it is dropped. | Chosen. A try never loses what an earlier one got, a client that hangs up cancels its fetches, and the store needs no clock. |

Reads, writes, watches, answers of request ids, a standby's requests to the leader and an acceptor's catch-up all hold the same type.

**Finding all that a request lacks.** A watch reads its events one by one, and a transaction may have 128 reads. A round trip for each would take 4 s.
So the request goes on with zeros, and its result is replaced by the error. That is the one place where a wrong value exists, and two mutants guard it. A state machine must ask for
it, since an embedder's might panic on zeros.

**A second window.** The earlier plan was to put a read's page at the front of the refill's window. But an acceptor takes three requests at once, so under
steady reads every free place would go to a tiny page, and the refill would starve. A second `Pull` reuses the ranking of sources and the handling of liars.

**A release that races a fetch** needs no rule. A request is tried again after 0.2 s without progress, on a newer state, which no longer has the dead row.

**Keepers before acceptors.** Racing both is simpler, but a provider that is asked learns which values are read. So a whole keeper gets 0.1 to 0.2 s first.

## Measured

`scripts/repair --dir /dev/shm --records 70000 --records 700000 count rebuild` on a quiet 32-core VM, with records of 8 KiB and no delays. Every keeper is wiped, all seven acceptors stay up,
and one keeper is started. The commit before and this one ran in turn, three times each. Seconds from the start of the process:

| | records | before | after |
|---|--:|---|---|
| A record is read | 70,000 | 2.94, 3.07, 3.12 | 2.22, 2.35, 2.29 |
| | 700,000 | 8.82, 9.59, 9.00 | **2.48, 2.66, 2.61** |
| The keeper is whole | 70,000 | 3.00, 3.12, 3.19 | 2.78, 2.80, 2.72 |
| | 700,000 | 8.87, 9.67, 9.06 | 9.03, 8.93, 9.11 |
| A restarted keeper [knows its live values](#the-list-of-live-values) | 70,000 | 0.36, 0.35, 0.35 | 0.35, 0.40, 0.35 |
| | 700,000 | 1.91, 2.01, 2.01 | **0.30, 0.25, 0.25** |

About 2 s of the first four rows is the election, and 0.3 s the client's start. The 630,000 further records delayed the lead by 0.29 to 0.35 s, which is about two million a second.
That is a small difference of two times, and such an index is barely merged. At that rate 250 million would take two minutes, which is only an extrapolation.

**The rebuild itself is no faster:** 629 to 642 MB/s, or about 820 without the fixed time, against an aim of 1 GB/s. We suspect the two threads that write, and did not try more.
The latency and the rate of reads during a refill were not measured.

## What stayed

- `value_search`. The refill writes in the order of addresses and the index is in the order of keys. Only requests have a row at hand.
- A keeper that is not whole is no spare, and ranks below one that is. As a standby it has the leader answer its reads, which costs the hop that a read index would.
- An acceptor behind the trim point waits for the leader's refill, since no header is left to give the keys. If it is needed as the fifth, so do clients.

## What we got wrong

- **We let a leader serve whose disk was too small for its values.** Three stories failed. Its refill takes the last of the disk, and the shortage then drops the
  history for good, all for a disk of the wrong size. It now serves only if the values would fit. Stopping the refill early would keep it serving, and is left for later.
- **We forgot the fifth acceptor.** With both sites lost, all five that are left are needed, and one usually lacks the last slots. The leader has only their headers.
  Its catch-up would have waited for the whole refill.
- **The story for that first tested nothing.** Its whole log fitted in recovery's first page, which comes with its fragments.

## The list of live values

Releases, compaction and backfills waited for a census of the index, which is minutes at 250 million. [The earlier design](repair-in-windows.md#the-count-after-a-start) rejected saving the list,
at over 1 GB for each checkpoint. But it need not follow checkpoints: any list will do whose later headers are still in the log. It is saved once those are twice its size,
which adds about 1% to what a keeper writes with records of 8 KB.

The census still runs, since a pass over headers trusts the index. Its result then replaces the loaded list. Comparing the two would need both at one slot, and
without either a wrong list would last for ever. Both are in memory meanwhile.

A round of the census grows if it takes longer than clients took to make its changes. Each changed key cost two lookups, 16 scanned rows and 1/2,048 of a turn of the maintainer. It now costs two lookups,
two rows and 1/16,384. On paper that is four times the rate of writes. It was not measured.
