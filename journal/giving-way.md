# Cleaning gives way to a crowd

*Removed once values no longer rolled through the log: see [the measurements](value-separation-measured.md#pacing-the-forecast-stays-and-giving-way-goes).*

**Problem.** Cleaning kept an even pace *per client byte*. So a burst of writes brought a burst of cleaning, and after a
stall the backlog drained behind 42% of bytes that nobody was waiting for. Figures here are from a 32-core VM whose one
disk takes anything from 1.1 to 5.3 GB/s, as its host allows, with the keepers' folders in memory.

## The tail is the disk's queue

A scratch build timed every stage at the peak for 72 s. Its tenths of a second are ranked here by how slow their writes were. Means, in ms:

| tenths | a write through a standby | queue for the executor | executing | dealing | an acceptor's queue and disk |
|---|--:|--:|--:|--:|--:|
| the fastest fifth | 26.5 | 0.9 | 0.7 | 0.4 | 0.9 |
| 70th to 85th percentile | 37.4 | 1.3 | 1.8 | 0.9 | 6.2 |
| the slowest fiftieth | 66.0 | 1.6 | 2.0 | 1.1 | 29.4 |

In a calmer run, the disk stopped for 21 to 37 ms exactly every ten seconds, just after the host had asked the VM for its
memory statistics. That and the backlog behind it use up most of the 1% that p99 allows. We had first suspected the
giving back of free pages, but only two such reports fell in that minute, and neither on a stall.

## The rule

The leader knows how many writes it holds. That number jumps when a burst arrives, and climbs when anything downstream is slow, so it
needs no clock and no idea of the network's floor. At 15% above its usual level the `Crowd` (`keeper/term/crowd.rs`) begins to
hold cleaning back, and at 40% stops it. The log then grows into a margin under its limit. At about seven tenths of that margin cleaning
is back at full pace whatever clients feel, so the bound on the disk is as it was.

## How wide a margin

The variants took turns within one run, eight seconds each, since the host's speed changes faster than runs can be repeated. Each is the median of 15 bursts.

    scripts/measure --wan --keepers-in-memory --fill --rates 10000 -- --mix overwrite=65,cas=2,read=33 \
      --burst-rate 110000 --burst-every 2s --burst-for 250ms --duration 160s

| | margin | writes' median | p99 | bursts with p99 over 70 ms |
|---|--:|--:|--:|--:|
| as it was | 52 MB | 64 | 97 | 14 |
| giving way | 52 | 44 | 97 | 14 |
| | 100 | 40 | 81 | 11 |
| **kept** | **143** | **39** | **68** | **5** |

**It costs 6% more bytes while all is calm**, about 1,490 MB/s at 40,000 writes/s instead of 1,410, and 1,525 over ten minutes, because the log is kept less full. While the disk
is slow the log stays near its limit, and no more is rewritten than before. That is why the usual level rises slowly, and falls fast.

## What it does not do

We had hoped for the steady p99. Taking turns for 280 s at 48,000 writes/s and 24,000 reads/s, the median second had p99 52 ms without it and 53 with.
This host's slow spells last for tens of seconds, and the margin covers a third of one second. At the peak itself two shorter runs leaned its way: 5 seconds of 32 over 50 ms
against 9, and 13 of 24 against 16. A third, at 52,000 writes/s, leaned the other.

## Smaller segments, to pay for the margin

The slack under the bound includes three segments, so segments of 32 MiB would have given the margin for nothing (e70ccfb). Four runs each, in turn:

| segments | bytes at 40,000 writes/s | done of 90,000 offered | discards a second, then | most on disk, of 1,907 MiB |
|---|--:|--:|--:|--:|
| 32 MiB | 1,360 to 1,420 MB/s | 60,000 to 77,000 | 2.9 to 5.7 | 1,839 |
| **64 MiB** | 1,470 to 1,510 | 70,000 to 90,000 | 0 to 0.6 | 1,784 |

The likely cause of both losses is that a recycled file differs in length by an entry, whatever its size. A small one is then cut, and not [padded](recycling-segments.md).

## Found on the way

- **A keeper could pass its disk bound.** With everything on one saturated disk, a keeper reached 1,977 MiB. Its scribe wrote the whole
  backlog, up to 256 MiB, and only then trimmed. Now it trims after each quarter of a segment (f753c59), and the same load reaches 1,793.
- **A wiped acceptor did not slow the peak; deleting its files did.** They were on the disk of all the others. Over 14 s, p99 was 52 and 55 ms
  when the folder was deleted, and 45 and 39 when it was set aside. Deleting as much *without* touching any node gave the same bad seconds.
  `scripts/measure` now sets it aside.
- **A keeper that is catching up now passes reads to the leader** with one shard too, as it always did with several. Wiping a standby at the peak had failed 4 to 6% of requests.
  An independent check then found that a forwarded answer may have only 48 MiB, so that a larger one was refused for good. It now waits for the keeper (31e256e).
