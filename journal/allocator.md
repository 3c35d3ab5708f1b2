# jemalloc, with few arenas and huge pages

Batches are large, short-lived, allocated on one thread and freed on another.

## First try: mimalloc, rejected

On a bare link it doubled the rate of 100-byte messages, so we expected to keep it. On the whole
`dev` cluster at 15,000 writes/s of 8 KiB (three runs each, on an overloaded 32-core VM; c9a5574):

| allocator | keepers' CPU, s | acceptors' CPU, s | largest keeper, MiB | largest acceptor, MiB |
|---|---|---|---|---|
| glibc | 26.8, 24.5, 34.9 | 5.2, 5.3, 8.5 | 282, 304, 241 | 19, 19, 14 |
| mimalloc | 28.7, 25.3, 32.7 | 6.4, 6.6, 10.9 | 584, 780, 857 | 105, 99, 120 |

A quiet 8-core VM at 14,000 writes/s agreed: glibc, mimalloc and jemalloc all took 3.9 to 4.0 cores,
and mimalloc four times the memory. **We concluded that the allocator did not matter, and were
wrong:** both machines were too slow to reach the load at which it does.

## Second try: at the peak

A profile at 30,000 writes/s showed 38,000 page faults a second in the leader. glibc gives large
buffers back to the kernel at once, and under a hypervisor a fresh page is dear. On a quiet 32-core
VM with WAN delays, one run each, in the first seconds, before cleaning began:

| offered | glibc | jemalloc |
|---|---|---|
| 30,000 writes/s, 15,000 reads/s | p99 39 ms | p99 36 ms |
| 40,000 writes/s, 20,000 reads/s | 31,000 to 34,000 done, p99 481 ms and up | 40,000 done, p99 45 to 51 ms |

With `narenas:4,thp:always` (in `.cargo/config.toml`), p99 on the 8-core VM at 16,000 writes/s went
from 46.7 to 34.3 ms at the same CPU. That too is one run each. **Huge pages were
later [found to stop threads](pages.md) for 20 ms and more**, and only the logs' write buffers have them now.
