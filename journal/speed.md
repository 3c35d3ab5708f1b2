# The baseline, and the trail of bottlenecks

Figures are from a 32-core VM with the `larkspur` delays and keepers in memory, and are single runs
unless a range is given. `git show 2e486b3:docs/performance.md` has the rest.

## The baseline is 5e6a9b9

    scripts/measure --wan --keepers-in-memory --sharing ssms --rates 10000,20000,30000 \
      -- --mix overwrite=7,insert=1 --duration 8s --warm-up 2s

| three runs each | at 10,000 writes/s, p99 | at 20,000 | the most done |
|---|---|---|---|
| `ssms` | 27.8, 27.9, 56.7 ms | 134, 162, 195 ms | 20,000 to 23,100/s |
| `shamir` | 32.0, 34.3, 34.8 ms | refusals | 13,800 to 15,200/s |

`ssms` is the default. With the same code today it carries about 40,000 to `shamir`'s 25,000.

## The trail

1. **The executor**, at 27 µs a write: [executor-speed](executor-speed.md).
2. **Waking threads.** 1,000 writes/s took 3.6 cores, and the profile was all scheduler. Batches now
   gather for up to 3 ms, and a busy keeper takes its mail every 300 µs: 4.9 to 3.9 cores at 14,000
   writes/s on an 8-core VM. One thread also works through a burst of reads; that was not measured alone.
3. **Page faults**: [allocator](allocator.md).
4. **Freeing disk blocks**: [recycling-segments](recycling-segments.md).
5. **Cleaning in bursts.** Clients wait behind a slice in the executor and on every disk. Slices of
   768 KiB instead of 2 MiB took p99 from 53 to 39 ms (runs of the old size ranged from 42 to 53).
6. **Answers behind the feed.** On ten machines, a standby's answers shared a connection with its
   feed, and the median at 12,000 writes/s was 164 ms. With a second connection, and eight streams
   instead of four, it was 28.
7. **Cleaning that could not keep up**, and then the shared disk: [cleaning-at-the-peak](cleaning-at-the-peak.md).
8. **The feed on one core**, and a leader that slept between polls: [shared-disk](shared-disk.md).
9. **Cold values**, read one at a time and with megabytes around them: [cold-data](cold-data.md).
10. **Cold huge pages**, and a disk that wants its memory in one piece: [pages](pages.md).
11. **The executor again, and the chore**: [side-by-side](side-by-side.md).
12. **Bursts of writes brought bursts of cleaning**: [giving-way](giving-way.md).

## Choices, at 40,000 writes/s and 20,000 reads/s (d0609e3)

| | write p50 | p99 | cores |
|---|--:|--:|--:|
| batches gather for 3 ms (kept) | 34.9 | 53.2 | 16.5 |
| for 1 ms | 32.8 | 45.1 | 17.6 |
| for 5 ms, up to 2 MiB | 36.2 | 48.4 | 15.2 |
| no batching | 304 | 29,400/s done | 16.3 |
| the leader feeds both standbys | 32.1 | 42.2 | 15.9 |
| four network threads, not eight | 39.5 | 69.8 | 15.2 |

The first row was the first run on a fresh VM, and differences of 10 ms in p99 are within the noise.
Feeding both directly is no slower on one machine. The relay is kept for the leader's link, which
would carry 4.4 bytes for each saved instead of 3.4; on real machines that link was the limit.

## Wrong guesses

- A ceiling near 25,000 writes/s looked like ours, and was the VM's: a folder in memory is slow the
  first time the host must supply its pages. Later runs touch the memory first.
- Smaller slices looked free in a run of 26 s. Past the peak they let goodput fall to 32,000, so
  slices now grow as the log nears its limit (42d78ec). **That is not shown to help:** the only runs
  since were on a busy host, and were worse. It is gone again (93817f0).
- An extra segment of slack under the disk bound made single inserts cause cleaning (45f312b,
  reverted). Pacing by a forecast made room for it.

## What is left

- The nodes take more than the 10 cores aimed for: [cpu](cpu.md).
- With all seven acceptors on one disk, that disk sets the peak's p99: [shared-disk](shared-disk.md).
