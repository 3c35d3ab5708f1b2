# A head start that takes no disk

A standby that starts over begins at the trim point, which
[moves on before it can ask](bugs-the-simulator-found.md#a-keeper-that-started-over-was-outrun-by-the-trim-point).
So its feeder kept trimmed log on disk for 3.5 s, and [passed its bound](fault-campaign.md) by all
that was written meanwhile: over 1 GB at the peak.

What is trimmed while the standby gets ready must be kept somewhere, or not be written. These were
ruled out on paper:

- **Ending the head start at the bound.** The slack is a fourteenth and three segments: a second of
  the peak by default, but milliseconds for a small log, whose standby might never get going.
- **More slack.** With 1 GB alive, 256 MiB more of it would over double the rewriting, always.
- **Holding back cleaning or clients.** A standby with a slow disk could stop the cluster's writes.
- **Starting ahead of the trim point.** That keeper is not whole until cleaning gets there, and
  without load it never does.

Now a `HeadStart` (`keeper/head_start.rs`) reads entries into memory as the trim point passes them,
and lets the files go. It keeps the latest eight windows, 512 MiB by default, for the same 3.5 s.

## The most that a feeder held

A standby was wiped every 5 s or so, on a busy 32-core VM with one disk for all ten nodes.

| | with no fault | before | after |
|---|--:|--:|--:|
| Simulator, bound of 100 KB | | 659 KB | under 100 KB |
| `-heavy` load and tuning, 2 to 17 MB alive | 6 to 13 MB | 63 to 215 MB | 6 to 34 MB |
| Bound of 250 MB, segments of 8 MiB | 197 to 207 MB | 415 to 766 MB, in 4 wipes | under 250 MB in 23 wipes of 28 |

The standby was back within 2.4 s every time, before and after.

**The other five reached 252, 253, 275, 318 and 409 MB.** A segment stays until it has been read, and
on that disk one read of 8 MiB took up to 240 ms. That is the likely cause, though the one run that
timed the reads stayed in bounds. So the bound now rests on a disk that reads as fast as the log is
trimmed, which a standby that is fed from it needs anyway.

An independent check found two more limits, both older than this change. A head start is not renewed
for a second standby that starts over within its 3.5 s. And only the feeder that says "start over" has one:
a standby that then turns from the leader to its relay may start over twice. It served after 2.2 s.

Not measured: the default sizes, at 40,000 writes a second.

## At the default sizes it stopped the leader

With a standby wiped at the peak, writes fell to 10,000 a second for seven seconds, and the feeder reached 2 GB of memory
and 2.5 GB of disk. In a run where a standby fell behind by itself, a keeper reached 3 GB and 6. There were three faults:

- It read back everything that was trimmed, though the standby had most of it. Often the standby had already turned to its relay.
- It read whole segments at once, into [memory that the host had to supply](pages.md).
- A slow read made the next one larger, without bound.

Since ebfa3fc it keeps only what the standby's beacons say that it lacks, read a megabyte at a time, and four windows at most.
It ends if a read falls that far behind, and is renewed for each standby that starts over. We first took the standby's position from
its requests to the feeder, which changed nothing: they had gone to the relay. In six of the eight such wipes since, writes stayed at 40,000 a second
and no node passed 680 MiB. The other two fell to 37,000 over their twelve seconds, with a node near 1,000 MiB.

## Starting over eleven times in half a second

Under `-heavy` a standby sometimes did that, and we could not say why. Wiping one under load did not show it. The clue was the
rate: once for each heartbeat. Its requests reach the feeder promptly, but the order to start over queues behind the feed. So each
request made meanwhile was given an order too, with a later trim point, and the standby obeyed them all. Each new start asked
again, so it could go on for as long as the feed was late. In the simulator, a feed half a second late made 47 starts in three seconds.

Since 9a9d344 only an order for the present subscription counts, and it is one.
