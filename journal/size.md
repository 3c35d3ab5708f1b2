# Memory and restart time against the data stored

Targets: an acceptor within 512 MB, a keeper within 8 GB, and either back in service within 10 s of
a kill, however much is stored. All three were met as the code stood (93e2520), so nothing changed.

    scripts/size 2500000 8000 /tmp/size keeper-a1 acceptor-1 acceptor-{2..5}=/dev/shm

Ten nodes did not fit on the disk, so one keeper and five acceptors ran, in `ssms`. The two that were
restarted used the real disk, and the other four acceptors had their folders in memory. It was a
32-core VM with other work on it (load average 20 to 100). Each column is one run.

| | 2 GB: 250,000 x 8 KB | 20 GB: 2.5 million x 8 KB | 60 million x 16 bytes |
|---|---|---|---|
| loading (the keeper's CPU) | 3.6 s (16 s) | 67 s (162 s) | 839 s (1,783 s) |
| **keeper**, on disk | 2.1 GB | 20.7 GB | 13.4 GB, nearly half of it index |
| peak memory while loading | 506 MB | 1,145 MB | 1,853 MB |
| kill to leading again (CPU) | 0.9 s (0.6 s) | 0.9 s (1.1 s) | 1.1 s (0.6 s) |
| memory just after that | 44 MB | 62 MB | 281 MB |
| and after reading everything | 170 MB | 668 MB | 1,505 MB |
| **acceptor**, on disk | 0.7 GB | 6.8 GB | 2.4 GB |
| peak memory, restart included | 27 MB | 52 MB | 53 MB |
| kill to voting (CPU) | 0.2 s (0.1 s) | 0.3 s (0.1 s) | 0.3 s (0.1 s) |

Every record read back intact after the restarts. The keeper's time includes an election. No load
ran during a restart, so there was nothing to catch up on, and the index was still in the page cache.

## What does grow

A keeper's buffers and its cache of 512 MiB take more than 2 GB of records to fill, which should
explain most of the step between the first two columns; it was not broken down. Beyond those bounds,
two things grow by design:

- The index's filters stay in memory and are read at every start: 4 bytes a *record*, going by the
  281 MB, whatever the size of the values.
- Every node lists its segments at a start, and keeps 48 bytes for each 64 MiB.

## Extrapolated, not measured

At 250 million records of 8 KB, the filters come to 1 GB, or 2 GB while cleaning keeps two trees
(see `keeper-index.md`). With the other 1.6 GB of the last column, a keeper needs about 4 GB. A start
reads those filters, which is 2 to 4 s from a cold disk at 500 MB/s, and lists some 30,000 to 60,000
segments. An acceptor lists a third as many, and its memory stays as it is.
