# A cache of our own, and reads that never wait on a shared thread

**Problem.** With all ten nodes on one disk, an outside check saw 3 to 43% refused when three reads went with
each write. Values are written [past the page cache](direct-io.md), and only the log's last 128 MiB stayed in memory.
Every read changed threads twice, and the executor read the disk itself.

**Method.** A 32-core VM that others were using, so p99 is rough and the counts are what we went by. The disk had room for 80,000
records, so `cache_bytes` is 256 MiB, which leaves the log's tail as long as before. A run lasts 2 to 5 s, and follows
a plain load with no overwriting. This is the nearest command:

    scripts/measure --wan --load 80000 --tuning 'cache_bytes = "256MiB"' --workload clinic --rates 15000

## The page cache, or ours

The rival needs no code: let keepers write through the page cache (145c76a, `BLINDLOG_TRY=page-cache`).
15,000 writes and 45,000 reads a second:

| | disk reads in a run | writes' p99 in each run, ms | the flushers, cores |
|---|--:|---|--:|
| before | 118,000 | 48, 56, 85 | 0.24 |
| page cache | 7,000 | 188, 392, 1,442 | 0.37 |
| **our cache** | 84,000 | 39, 41, 60, 62 | 0.24 |
| both | 4,000 | 141, 1,637, and refusals | 0.38 |

The page cache ends disk reads, since this store fits in it, and saves a sixth of the keepers' CPU. But every commit then waits
for fresh pages and their writeback, and it never held 50 ms. Reads still go through it, so it is a second level.

## Choices

- **Writes insert nothing.** The tail already holds each batch's values, in the buffers that they were dealt or received in.
  It became half of the budget. Inserting them would have cost a copy each, or let one hot value pin a megabyte.
- **The tail grows by 16 MiB a second.** Filling 512 MiB at once cost nothing in four runs from empty (p99 37 to 39 ms, against 37 to 41).
  But one run with that size collapsed while the machine was slow, and [fresh pages can be](pages.md). So this is a precaution: later collapses came with
  either size, whenever others took all the cores.
- **Nothing is invalidated.** Only committed bodies get in, under the number of one opening of a store. A deleted one leaves because
  nobody reads it. Removing it at its death would race with older snapshots, and small bodies have no list of deaths.
- **A body gets in at its first miss.** Waiting for the second (d1d9efe) saved no CPU and hardly any memory.
- **We read the index's tables ourselves.** The library cannot be asked not to wait. Ours tries the cache, then the page cache
  with `RWF_NOWAIT`, and gives up. That also ended a cache for each tree, and opening each table twice to pin its filter.
- **A cold read shares a thread.** A thread for each (eaae968) took 212 and 224 µs of the keepers' CPU for a cold read, against 164 and 172,
  with the same p99. But a read could stay behind a stuck one until another came, so now a timer gives it a thread after 1 ms.
- **A patient's values are read together.** 4,000 cold patients a second took 47,000 disk reads in 2 s, and now take 7,000 to 8,500.

## The executor

It used to [announce](cold-data.md) the values that it could foresee, and then wait for them; ranges and failed comparisons it
could not foresee. Now a command that misses is undone, rehearsed on another thread, and run again. That covers any state machine.

We expected a large gain and got a small one, since this disk answers in well under a millisecond. With 18,000 requests a second, half of them
transactions on cold records, p99 was 44, 47, 49 and 66 ms before, and 42, 45, 47 and 50 after, for 6% more CPU.
A cold transaction now waits for one more batch. What we keep it for is a slow read, which used to stop every write.

The profile showed something else: a third of the executor's time went to finding the start of a range in each of the memtable's runs, one cache miss
after another. The searches now go in step, which made that 18%, and the thread's load 0.48 of a core instead of 0.57.

## What is left

- **Cold reads still delay commits once the disk is full of work.** With the default budget and 50,000 records, 30,000 writes and 90,000 reads a second:

  | reads | disk reads a second | writes' p99, ms | reads' p99, ms |
  |---|--:|---|---|
  | all of what was just saved | 140 | 42, 51 | 32, 38 |
  | `clinic` | 21,000 | 75, 76, 87 | 38, 40, 40 |
  | `clinic`, at 22,000 writes | 16,500 | 48, 51 | 35, 37 |

  Ten nodes write 1.3 GB/s to that one disk. Allowing a keeper only 6 to 16 cold reads at a time refused half of the reads or more, and left the writes' median where it was.
  With the cores taken by others too, about a quarter of all runs at 25,000 and more had refusals or worse.
- **A read's CPU did not fall.** A hot one takes keepers 90 to 100 µs, as before, over 300 connections. The store's part is about a twentieth; the rest is
  TLS, HTTP/2, sockets and waking threads. So we left the one copy of a value into its response.
- A cold 8 KB value costs 12 KiB of disk, because frames are not aligned.
- The sweep of history and `redeal` can still wait for the disk on the executor's thread, and so can a command's second try.
