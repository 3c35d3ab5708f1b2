# SL3: an overload of slow links or disks saved almost nothing

**Who found it.** An independent search for bugs in 0acf3d4.

## How it showed

Offered twice or ten times what keepers' links of 50 Mbit/s or disks of 1 MB/s carry, the cluster saved 0 to 19% of what it could.
It applied thousands of writes whose clients were told `request timed out`, and went on failing writes after the load had ended.

## The causes

1. The leader's window began unbounded, and never settled below 4 MiB. That is 4 s of work at 1 MB/s.
2. A keeper submitted writes to the leader without limit. They stood in its link's queue, and were executed however late they arrived.
3. With real TCP and a short buffer, the queue that the window keeps on the leader's link became lost packets. Standbys then seemed late or gone, and the
   leader sent them each entry three or four times. Tests of the links added their padding every few seconds. With only the first two mended, `ssms` saved 51%.

## The fix

- **The leader's window** (`keeper/term/window.rs`, `keeper/timed_window.rs`) starts at 1 MiB, returns there when idle, and may fall to 128 KiB. One run takes at most a quarter
  of it, so that disks and links work side by side. It goes by the time to commit, which is that of the fifth acceptor.
- **A keeper submits** only what the leader has lately taken from its queue (`keeper/pending/submissions.rs`). A new message, `Taken`, says so, and the time to commit
  plays no part. A burst still waits whole, for 1.25 s. Once a write has waited in vain, the excess is refused on arrival, for each client by itself.
- **A full link** is tested half as often. If it drops packets and no standby's is better, the window keeps a third of its margin until the next test (`keeper/health/examiner.rs`).

## What we tried

- A window of submissions that followed each answer's own time swelled whenever a slow disk opened the leader's window all at once. It now adds up what was taken.
- A first version refused a modest client beside a flood, when the window shrank below what the flood had under way. Each client now keeps an equal part.
- The short queue on links that delay but drop nothing did worse on a busy machine, 56 to 85% against 72 to 90%. Spreading runs out in time gained nothing.

## The tests

`TestAnOverloadIsRefusedOnArrivalAndTheRestIsSaved` is new, and all three of its cases failed before. `TestAnOverloadedSlowLinkStillSavesWrites` and `TestAFloodOnASlowLinkIsSoonOver` now pass.
All figures are for puts of 8 KB, on four cores of a crowded machine. What a link could carry is counted without any header.

| saved, of what it could | before | after |
|---|--:|--:|
| Keepers' disks, ten times the load | 0% | 84 to 100% |
| Acceptors' disks, `shamir`, twice | 19% | 85 to 92%, and once 58% with five clusters on those cores |
| Keepers' links, twice | | 86% with `ssms`, 90% with `shamir` |
| Keepers' links with real TCP, four times (`./promise-check -only overload-links`) | 0 to 6% | 73 to 76% |

## The cost

The peer protocol has one more message, for each 32 KiB that a keeper submits. A burst from idle needs a few round trips to open the windows.
A pause of over 1.25 s now refuses writes once 1 MiB is under way at a light load, where 2 MiB or more used to wait for it to end.

Two runs each of `blindlog bench` on `blindlog dev --wan larkspur`, with overwrites of 8 KB, showed no cost beyond that machine's own swings. The later build also has other fixes.
Four cores cannot reach the peak of 40,000 writes a second, so that was not measured.

| | before | after |
|---|--:|--:|
| 5,000 writes/s for 0.3 s, from idle: p99 | 51 and 63 ms | 51 and 74 ms |
| 15,000 writes/s, none refused: median | 125 and 118 ms | 106 and 182 ms |

## What was left

Four more faults are fixed: [the scrub](a-scrub-that-starved-writes.md), [disks that worked in turns](slow-disks-in-turns.md),
[a window that swung on them](a-window-that-swung.md), and [writes of 1 MiB](large-writes-on-slow-links.md).
