# A profile before the write path's redesign

**Problem.** The redesign needs to know which threads to make cheaper first.

Each column is **one run** of 0d697c23, of six seconds. Nodes and generator shared eight cores of a 32-core Xeon VM, with folders in memory,
the `larkspur` delays, and 100,000 records of 8 KiB overwritten while cleaning ran. No request failed and no answer was wrong.

| µs of CPU for a write | 2,000 writes/s | 16,000 | 16,000, with a heap of huge pages |
|---|--:|--:|--:|
| Keepers' `clients` | 210 | 73 | 62 |
| Keepers' `links` | 292 | 69 | 64 |
| `keeper` | 249 | 40 | 41 |
| All of the keepers' threads | 1,049 | 275 | 255 |
| Acceptors | 315 | 78 | 72 |
| All | 1,364 | 353 | 328 |
| Median and p99, in ms | 26.6, 31.7 | 34.2, 57.8 | 30.6, 48.1 |

- The last column (`_RJEM_MALLOC_CONF=thp:always,metadata_thp:always`) shows no gain: another build of the same write path took 314 µs without
  huge pages. They have also [caused stalls](pages.md).
- By `perf`, the `keeper` thread's profile is flat. Its largest entries are waking (8% of its samples), allocation and the lookups of
  `Stash`. `Keeper::advance` polls every part at each wake, so fewer wakes are the first thing to try.
