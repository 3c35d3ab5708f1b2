# The system's allocator, not mimalloc

Bulk buffers are allocated on one thread and freed on another, which is where mimalloc is known to
do well. On a bare link it doubled the rate of 100-byte messages (721,000/s against 345,000), and
changed nothing for large ones. So we expected to keep it.

Then we ran the whole `dev` cluster for 6 s at 15,000 writes/s of 8 KiB, three times each in turn, on
a 32-core VM that was overloaded with other work (load up to 94):

| allocator | keepers' CPU, s | acceptors' CPU, s | largest keeper, MiB | largest acceptor, MiB |
|---|---|---|---|---|
| glibc | 26.8, 24.5, 34.9 | 5.2, 5.3, 8.5 | 282, 304, 241 | 19, 19, 14 |
| mimalloc | 28.7, 25.3, 32.7 | 6.4, 6.6, 10.9 | 584, 780, 857 | 105, 99, 120 |

No CPU was saved, and the peak of memory was two to eight times as high. It is c9a5574, "Try mimalloc
as the allocator", and is worth another try on a quiet machine once larger costs are gone.
