# Looking for work that need not be done

## The problem

The limit of one machine is [the sum of all CPU](the-limit-of-one-machine.md). Against a8e91248, b2fa8a08 [took a tenth more at the peak](the-disk-alone.md), wrote a tenth more bytes, and was 3 ms slower at 1,000 writes/s.
We looked for work to remove without changing any timing. **Nothing was kept.** This entry says where those costs come from.

## Where the CPU goes

Call graphs of 7187d96c (`perf record --call-graph dwarf`), on six cores of a busy VM. The cluster was scaled down to 6,000 writes/s over 50,000 records, in memory, with values being spread and cleaned.
So the parts are only a guide to those at the peak. They overlap.

| | % of all nodes' CPU | could go |
|---|--:|---|
| Compaction's copying | 12.7 | 0.4, a second checksum. The kernel's reads and writes are 9. |
| Reading and writing sockets | 10.6 | |
| The allocator | 7.6 | See below |
| Copies in user space | 7.2 | Half are rustls's, and would need [our own TLS records](the-cost-of-a-slot.md#what-was-not-built). |
| Saving and merging the index | 3.0 | |
| Scanning old headers | 2.3 | |
| The scrub, whose pace is fixed | 2.4 | 0.6: each step lists the rest of its file. |
| Merging the memtable | 1.8 | |
| Releases | 1.0 | |

The two small ones were not built: no timing here can show half a percent.

## The allocator

rustls grows its read buffer for nearly every message, and shrinks it afterwards. jemalloc's `realloc` first tries that in place, and took 3% of all CPU.
It also sweeps a part of a thread's cache after every 64 KiB, which is four TLS records. We tried both remedies:

- 650a6e8d resizes buffers of up to 32 KiB by allocating, copying and freeing. The next commit removes it.
- `_RJEM_MALLOC_CONF=tcache_gc_incr_bytes:4194304` sweeps more rarely.

Together they took the allocator from 7.6% of a profile to 4.8 and 5.2. The timing on a quiet VM was void: its host took so much CPU that every build saved only 10,000 to 18,500 of 40,000 writes/s.
So the variants ran side by side on the busy VM, as different nodes of one cluster, at 4,500 writes/s for 12 s. The three keepers changed places between runs. Cells list each change in CPU against an unchanged node.

| | a keeper's `clients` threads | an acceptor's network thread |
|---|--:|--:|
| Resizing by copying | -1%; -2%; 0% | +8%; +6% |
| Rarer sweeps | -4%; +1%; -3% | -1%; -2% |
| Both | +1%; -2%; -5%; +11%; +8%; +11% | -1%; +1%; +2%; 0% |

Resizing shows no gain. The method may be unfair to it, since nodes that run one file share its code in the processor's cache, and most ran the old one.
Rarer sweeps seem to gain 1 to 2% of those threads, for up to 4 MiB more on an acceptor. They bear on every test of a bound on memory, and were left out for lack of time to run those. They are worth a timing on a sound VM.

## The tenth more bytes

Each thread's `wchar`, for each byte that its node must store. The store had 50,000 records and files of 8 MiB, which is 400,000 records to scale. It took 5,000 writes/s, with `batch_interval` at 14 ms to fill slots as at the peak.
Two spans of 20 s each:

| | a8e91248 | 7187d96c |
|---|--:|--:|
| An acceptor's commits | 1.08; 1.08 | 1.13; 1.12 |
| Its compaction | 0.56; 0.60 | 0.61; 0.62 |
| A keeper's commits | 1.05; 1.05 | 1.08; 1.08 |
| Its compaction | 0.55; 0.57 | 0.59; 0.61 |
| What an acceptor's cleaning reads | 1.72; 1.78 | 1.02; 1.02 |

So half is on the path of a commit, where [the journal](one-sync.md) writes each header twice and saves a sync. The other half is compaction, and is about what the model of [the donor](whole-files.md#a-donor) charged for saving discards.
Neither was switched off to prove it. This explains 0.08 of the 0.11 to 0.14 that the device counted.

## The light load

[Fewer slots](the-cost-of-a-slot.md#what-was-not-built) cost about 1.5 ms by design: a batch gathers for an eighth of a commit's time, and there are 335 a second where there were 830.
`scripts/performance` also offers 1,000 writes/s straight after its load, when only the new build [cleans ahead](cleaning-in-the-troughs.md).

## Wrong guess

- **We took a smaller part of a profile for a gain.** The allocator may only be the first to touch cold memory, and then its caller waits instead.
