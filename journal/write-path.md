# The write path: fewer wake-ups, a window that follows the link, and compaction in small pieces

[docs/write-path.md](../docs/write-path.md) draws the result. Unless it says otherwise, a figure here is one run with the larkspur
delays, on a 32-core VM that was busy with other work. So we went by counts, and by variants that a scratch build
[switched at random](pages.md#trying-eight-things-in-one-run) every two seconds. [docs/performance.md](../docs/performance.md) has the comparison on a quiet machine.

## The CPU went on waking

**Problem.** [An earlier profile](cpu.md) had been flat, with waking at a sixth. But 24,000 requests a second took 7.5 cores, and 60,000 only 12.4:
over half of the first figure did not depend on the load. A profile charges a wake-up only for the kernel's part. The thread then
also runs with cold caches, and that is spread over every function. Comparing runs put a wake-up at 35 to 60 µs, more than a request.

| 16,000 writes and 8,000 reads a second | CPU µs a request | context switches a request | writes' p99 ms |
|---|--:|--:|--:|
| Four threads for clients and four for links | 313 | 3.3 | 37 |
| Two of each | 283 | 2.5 | 31 |
| One of each | 235 | 1.9 | 38 |
| Four, and rounds for reads half as often | 290 | 3.4 | 32 |
| Four, and clients' turns twice as long | 309 | 3.0 | 32 |

One thread was best, and cannot carry the peak. So the number now follows the load (`crates/base/reactors`): each thread has its own runtime, all
connections share the first, and they spread out within 16 ms of a thread becoming busy. tokio's own runtime cannot do that: it wakes a second worker whenever
the first has two things to do, and a worker that is held back in a hook keeps the others from being woken.

Three smaller changes went the same way. A busy keeper looks for requests once a millisecond, and is not woken for each; that replaced a pause that only
standbys made, and the signal that cut it short. A round that confirms reads leaves with the next shares. And a batch gathers until it is full, not half full,
which halves the slots and syncs at the peak and made no difference to latency (+0.5% ± 2.5).

| 40,000 writes and 20,000 reads a second, all folders in memory | CPU µs a request | switches a request |
|---|--:|--:|
| With only the first of the three | 207, 193 | 1.31, 1.25 |
| With all of this, and the cache of values | 170 | 0.81 |

A second run of the last row collapsed to 22,000 writes/s while using few cores, and the second of the first row had p99 518 ms. We suspect the VM's
[slow fresh memory](pages.md), but it also showed a flaw: load was then judged by CPU time, so a thread that waited for a core never looked busy. It now goes by time awake.

**Not done.** Links could skip two of rustls's copies with a record layer of our own. By arithmetic that is 2% of the CPU, which does not pay for writing cryptographic code.
Values could stay in their commands and not be copied into the batch. That is a third of the executor's time but 1% of all, did not show when switched, and
would let a small value keep a large message alive.

## Compaction held up commits

**Problem.** With all ten nodes on one disk, 15,000 inserts a second had p99 35 ms, and as many overwrites had a median above 100.
Each compactor read and wrote 2 MiB at a time. The disk serves requests in order, and a write waits for it eight times: a write and a flush,
for values and then headers, on the leader and then on the acceptors.

12,000 uniform overwrites a second over 100,000 records, in two runs of 90 and 100 s. Each figure is the change when that variant was on.

| variant | median | p99 | CPU |
|---|--:|--:|--:|
| Values and headers are synced side by side | -1% | -11% | +4% |
| Compactors have the idle I/O priority | -6%, -5% | -36%, -37% | +4%, +3% |
| **Compactors read and write 256 KiB at a time** | -9% | **-50%** | +2% to +10% |
| **Acceptors do not pause between steps** | -10% | -2% | -3% |
| to within | 3 to 5% | 6% | 2% |

We had expected the parallel syncs to win. They would also need a new rule of recovery, for a share whose fragments a crash had torn, so they were not built.
Idle priority works, but Linux then serves the compactor only when nothing else is in flight, or after ten seconds. A scan could starve it, and writers wait for a compactor that
is far behind. Small pieces have no such cliff: they double in size as the compactor nears the point where writers would wait.

None of this moves fewer bytes. At that load the disk read 855 MB/s and wrote 780, for 98 MB/s saved: ten nodes on one disk multiply each byte by 17.

## Overload on a capped link

**Problem.** Offered twice what its link carries, the leader got through between 30 and 55% of that, and at times nothing for three seconds.

    cargo build --release && cd verify && go run ./capped -mbit 500 -loads 2

The window was 64 MiB whatever the link, which here is 3.6 s of work. The backup's answers were then late, so the leader sent everything to the other standby too, which
made both later. Of 63 MB/s, 38 went to standbys, where 18 would do.

| at 500 Mbit/s, which carries 2,180 writes/s | done a second |
|---|--:|
| As it was, three runs | 1,194, 637, 707 |
| The window follows the rate of commits, and a backup that keeps answering keeps its place | 1,543 |
| With a margin of 233 ms in the window, not 350; two runs | 1,589, 1,822 |
| A standby that was tried and was no better is left alone for 14 s | 1,949 |
| **The same, but never the only one in another site** | **2,018** |
| That at 1,000 Mbit/s, which carries 4,360 | 4,347 |

The 14 s were the surprise. An idle standby always looks quicker than the backup, and each try sends it the whole window.
At first the 14 s applied to any standby, and the scenario that loses site-a over a stranded slot then failed once, on a crowded machine. While the standby in the other site is passed over,
no copy outlives the leader's site. So that one is now tried again after 350 ms if it had served well, and otherwise after 3.5 s as before.

A margin of a few milliseconds would keep the link's queue empty. But a leader learns from that queue that [its link is slow](slow-leaders.md), and would then never give way.
A window that only shrank would also choke a cluster whose acceptors are merely far away, so a slow commit with little under way counts as distance.

The test with 50,000 slots in flight then failed: it asks for a window of 1 GiB over a trickle, and no longer got one. An operator who raises `window_bytes`
means it, so a raised window is now fixed. The test is unchanged.

It takes a while to settle. In the first fifteen seconds of two more runs at 500 Mbit/s, one did about 1,500 a second and the other 2,150.
Admitted writes still wait 1.5 to 2.2 s, because admission leaves room for 2,048 calls on each keeper, which is a long queue for so slow a link.
**At 50 Mbit/s and ten times the load, nothing gets through, as before:** that many calls take longer than `request_timeout` just to forward.
In all four of those runs (`-lift 15s`), p99 was as usual from one second after the caps were lifted.

## What is left

- The path is no shorter than it was: the same kinds of thread, and two visits to the keeper's thread before shares leave. What changed is how often each wakes.
  Merging stages would put dealing or syncing on the executor's thread, which is already the busiest (0.67 of a core at 84,000 writes/s).
- The emulated WAN adds a timer, and so a wake-up, to each message. Real machines do not pay that.
