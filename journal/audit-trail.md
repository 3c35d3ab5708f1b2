# The audit trail

## The problem

A client read 100,000 records and left no trace. The trail must be as secret and durable as the records, cost under 5% at 40,000 writes a second, take no revision, and leave
a full or idle cluster as it was.

## Where it goes

| option | why not |
|---|---|
| In each write's own batch | Atomic, but reads have no batch. It adds work to the executor, and some 50 bytes to every header, which each pass sends again. |
| Commit a read's event before answering | Every read would wait for a sync, and fail on a full disk. |
| Files on each keeper, copied to the others | Lost with both sites, and needs its own encryption, repair and retention. |
| Ordinary records under a reserved prefix | Takes revisions, wakes watches, and no cluster would be empty. |
| **Pages, as rows of their own in a shard's log** | Chosen. Sharing, repair, cleaning and `recover` come for nothing. |

Only the last was built. A keeper sends its pages to its shards in turn, whatever keys they name, so one shard's outage loses nothing, and providers do not learn which shard was read.
A page whose outcome is unknown is sent again, perhaps elsewhere. It has a random id, and the search drops the twin.

The first version stored a page every second. A page has about 200 bytes of its own, so three lightly loaded keepers would have filled the default 250 MB in five days. An event now waits up to 4 s, or for half a megabyte.

## Size and search

Events are plain postcard, with no dictionary, and are deflated. Each client's are deflated apart: otherwise a client could put guesses beside others' keys, and a provider tell it the size.

| to find one patient | why not |
|---|---|
| A row of index for each patient and page | One more row for each call, which is half of what a put costs the executor. |
| A page for each hash of patients | Pages of a few events, unless a second job merges them. |
| **A Bloom filter of each page's folders, clients and users** | Chosen. A search still reads every filter in its span of time. |

So a search takes time in proportion to its span, and `--since` is a bisection. A search of months at Larkspur's load will take minutes. A second level of filters would be the next step.

## Tampering and retention

Heads are chained by SHA-256. A keyed chain would add nothing: whoever can write a keeper's rows has its keys. What helps is a digest kept elsewhere, the seal.
Pages age by the time that leaders have served, as request ids do, so setting a clock forward drops nothing. The bound in bytes lets a flood push old pages out. Without it the
same flood would fill the cluster and stop all writes, which seemed worse for a hospital.

## What it costs

`scripts/cost` at 40,000 writes a second over 100,000 records, on a noisy 32-core VM with folders in memory and Larkspur's delays. Three runs each:

| | CPU for each write, µs | p50, ms | p99, ms |
|---|---|---|---|
| Without (80a0c6cf) | 378, 366, 369 | 47.5, 39.8, 212 | refused, 162, refused |
| With (a4c2feab) | 358, 388, 377 | 43.4, 44.3, 47.0 | 146, 78, 288 |

The median is 2% higher, which is within the noise. The host's CPU over the whole run was 7% higher, but two runs without the trail refused writes, and so did less. So "under 5%" is likely, and not proved.

One run of `scripts/audit-speed /dev/shm 100000 80000 15`: 1.54 million calls took 21 MB, or 13.7 bytes each. One patient was found in 0.24 s, `--verify` took 0.14 s, and printing all took 4.9 s.

### Switched on and off

For a clearer answer, a build of 7187d96c got a switch that made `Book::begin`, `audit_kv` and `ending_of_kv` return at once. `scripts/backup-cost` turned that instead of a backup:
twelve pairs of 2 s in one cluster on a quiet 32-core VM, at 40,000 writes and 20,000 reads a second. The bounds are the sign test's, at 95%.

| median of twelve turns | without | with | change within a pair |
|---|--:|--:|--:|
| The nodes' cores | 17.7 | 16.9 | -4.0%, between -5.1 and +3.2 |
| Writes' median, ms | 35.6 | 34.8 | -1.4%, between -2.6 and +36 |
| Writes' p99 | 55.1 | 46.3 | 0%, between -5.7 and +2.4 |
| Reads' p99 | 37.9 | 35.4 | -1.4%, between -8.0 and +6.2 |

In the first five pairs, four turns of each kind failed over 1% of their writes. They are counted, and three such pairs as ties in p99. We did not find the cause; the folders may still have been growing into memory that the VM had never touched.
The next cluster there had no such turn. In the last seven pairs, writes' p99 without and with was 47 and 44, 53 and 50, 57 and 45, 45 and 43, 43 and 44, 45 and 47, and 45 and 46 ms. So no cost shows, and it is under 5%.

## What went wrong

- Pages of over 1 KiB became values, and only `redeal` deals those afresh. So a cluster whose records had all been overwritten could no longer move a share number, and a test waited for ever.
  Small pages of a trail under 16 MiB now stay in their headers.
- `recover` refused a store with a lost value that belongs to no record. It now empties that page, and searches name it.
- Tests that kill a quiet cluster and compare acceptors' folders could meet a page in flight. They now flush the trail first.

## Left undone

A watch is recorded by its range, and not by each event that it was sent. The expiry of a lease is not recorded. The trail has no mutants.
