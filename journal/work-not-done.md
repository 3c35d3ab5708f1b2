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
| Reading and writing sockets | 10.7 | |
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
`scripts/performance` also offers 1,000 writes/s straight after its load, when only the new build [cleans ahead](cleaning-in-the-troughs.md). That takes 1.2 of its 3.1 cores, as the next table shows.

## The last build against a8e91248

A quiet 32-core VM, the builds in turn, 200,000 records, by the steps of `scripts/performance`. Runs took 3 s in memory and 8 s on the disk. The host took little: the cores waited 2 to 15 s in all for each build's turn.
Times are in ms, rounded up. No answer was wrong.

| | a8e91248 | ac1c1b17 |
|---|--:|--:|
| In memory, 1,000 a second straight after the load: median | 27; 26; 26 | 28; 28; 28 |
| µs a write | 3,729; 3,421; 3,602 | 3,112; 3,129; 3,038 |
| 1,000 after a pause of 10 s: median | 26; 26; 26 | 27; 28; 27 |
| µs a write | 3,472; 3,332; 3,456 | 1,905; 1,906; 1,868 |
| 40,000: median | 40; 40; 41 | 35; 36; 36 |
| p99 | 58; 58; 57 | 49; 48; 48 |
| µs a write | 352; 331; 338 | **362; 367; 372** |
| 50,000: median | 55; 42; 43 | 36; 37; 36 |
| p99 | 104; 60; 63 | 48; 49; 47 |
| µs a write | 360; 359; 363 | 363; 371; 357 |
| 60,000: p99 | failures in each | 61; 76; 80 |
| Thousands saved of 60,000 | 48.9; 57.6; 54.9 | 60; 59.9; 59.8 |
| Of 80,000 | not run; 55.1; 53 | 56.4; 66.2; 63.1 |
| The peak with its reads, acceptors on the disk: median | 55; 64; 71 | 48; 48; 47 |
| p99 | 78; 98; 122 | 79; 73; 78 |
| Reads' p99 | 42; 43; 48 | **48; 47; 47** |
| µs a write | 446; 430; 456 | **495; 503; 501** |

On another VM b2fa8a08 saved up to 70,400 and a8e91248 up to 59,500. The ratio is about the same, so we take the lower limit here to be the VM's.

## Wrong guess

- **We took a smaller part of a profile for a gain.** The allocator may only be the first to touch cold memory, and then its caller waits instead.
