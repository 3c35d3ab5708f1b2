# Where the CPU goes

**Problem.** The ten nodes took 15 to 16 cores at the peak, against an aim of 10, and 10.5 of them
were in the keepers' tokio threads: eight each, for clients, links and dealing alike.

**Method.** One run for each variant, on a quiet 32-core VM, of
`scripts/measure --wan --keepers-in-memory --detail --rates 60000 -- --mix overwrite=65,cas=2,read=33 --records 20000`.
With so few records there is little cleaning. Runs of one variant agree within 0.3 cores on one VM,
and two VMs differed by 0.8, so compare only within a table. The variants were switches in a scratch
build, and the losers are one-line changes, so they have no commit.

| first VM | cores | write p50 | p99 |
|---|--:|--:|--:|
| one runtime of eight threads (509f1ef), twice | 15.2, 14.5 | 30.7, 29.8 | 39.4, 36.8 |
| four threads for clients, three for links | 14.4 | 30.2 | 38.5 |
| **and busy client threads turn every 500 µs** | 13.5 | 30.0 | 35.5 |
| every 1 ms | 13.3 | 30.7 | 36.8 |
| every 1 ms, and two client threads | 12.4 | 30.4 | 36.3 |
| 500 µs, and all keepers take their mail every 1 ms | 12.9 | 32.7 | 39.7 |
| 500 µs, and eight threads for links | 14.3 | 30.9 | 38.8 |
| 500 µs, and one thread for links | 24,000 done | | |
| 1 ms, mail every 700 µs, two threads for links | 12.6 | 32.5 | 39.6 |
| the same, with batches of 5 ms | 12.0 | 37.0 | 46.7 |
| the same with batches of 3 ms, and 40,000 writes/s alone | 10.2 | 32.2 | 38.8 |

| second VM, from four threads of each kind and 500 µs | cores | write p50 | p99 |
|---|--:|--:|--:|
| as it is, three times | 14.3 to 14.6 | 31.0 | 37 |
| **only standbys take their mail every 1 ms** | 13.4 | 31.8 | 38.6 |
| two threads of each kind | 12.4 | 31.6 | 67.8 |
| one work-stealing runtime for clients, with the same pause | 14.3 | 31.1 | 37.0 |
| no read buffer under a client's TLS (it was then removed) | 14.2 | 30.8 | 36.5 |
| a link's read buffer of 64 KiB, not 256 | 14.1 | 30.8 | 36.9 |
| jemalloc never returns memory; 16 arenas | 14.4; 14.6 | 31.2 | 37.2 |

**Kept:** the two rows in bold, which save about two cores for a millisecond. Fewer threads save as
much again, but refusing twice the peak takes 2.3 cores of a keeper's client threads, and one thread
for links could not even carry the peak. So four of each stays the default, and `serve --threads` lowers it.
Longer batches would spend latency that is needed when a provider is down.

**Wrong guesses.** We expected system calls and the allocator to matter: rustls reads 4 KiB at a time,
and buffers are freed on other threads than made them. Neither did. We also expected waking to be
most of the cost, and it was a sixth.

**What is left** is flat. A call costs its keeper about 70 µs: in a profile, two fifths in the
kernel, a sixth in HTTP/2, and a tenth each in copying, in AES and in tokio. Each byte saved is
sent over five bytes' worth of TLS links, and those with dealing take the keepers about four cores
and the acceptors two. That fewer, busier threads do the same work for less suggests cold caches, but
the VM has no counters to show it. Not tried: kernel TLS, pinning threads, and joining a
read's trailers to its data, which now leave in two system calls.

## One system call for a response

HTTP/2's encoder flushes after every large frame, so a record left apart from its trailers. A `Cork` (`etcd-api/cork.rs`, 1ea4e11) now puts that flush off once.
With three reads to a write, the clients' threads take 7 to 10% less, with 6 connections or 300. The host's speed moved by more than that between
runs, so the figure is relative to the acceptors' CPU, which cannot have changed. We had expected twice as much.

Dealing small batches on the keeper's own thread saves two wakes for each write. It did not show in the median at 30 or 330 writes/s, and was not kept.
Kernel TLS would save several copies, but these kernels lack it.
