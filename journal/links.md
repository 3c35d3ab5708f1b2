# Links: delay, speed and striping

Figures are from `cargo bench -p net` on loopback, on a 32-core VM that was busy with other work
(load 20 to 45). Throughput moved by about 20% from run to run.

## Injecting delay

The target at light load is a median within 3 ms of the network's floor, so the imitation of the
network may not itself cost milliseconds. A message is stamped with its due time when it is queued.
The writer sleeps until the first is due, and then takes all that are.

| timer | added to a round trip of 2 ms | of 10 ms |
|---|---|---|
| tokio's (ec24f63, "net: try tokio's timer for injected delays") | 2,430 µs | 2,498 µs |
| timerfd (kept) | 214 µs | 283 µs |

Those are medians; with no delay at all a round trip took 174 µs. The price is that `net` builds
only on Linux. Delay does not limit throughput: 1,289 MB/s without, 1,478 MB/s with 20 ms.

## Speed

One link carries 1.1 to 1.5 GB/s in messages of 340 KiB, at 0.9 to 1.3 CPU seconds per GB for both
ends together, and 100,000 to 135,000 messages/s of 8 KiB.

rustls reads at most one record per system call, so a 256 KiB buffer sits under it. We expected a
clear gain. It was small, and within the noise: 1.12 against 1.14 and 1.27 CPU seconds per GB for
large messages, 1.76 against 1.92 for 8 KiB. It stays because it is one line.

## Striping

A standby's feed needs 330 MB/s, and a WAN often gives one TCP connection 50. Sequence numbers and a
buffer for reordering were the obvious design. They are not needed if both ends change connection
after the same number of bytes: the kernel's buffers keep the others busy meanwhile.

With each socket paced to 50 MB/s (`SO_MAX_PACING_RATE`), one stream carried 50 MB/s and eight
carried 398. Unpaced, eight cost about the same CPU as one. This has not been run over a real WAN.
The slowest stream sets the pace of all, and a loss on one holds up the link, as it would with one.

One trap: TLS buffers what the socket will not take. A writer that moves on without flushing can
block on the next stream while the reader still waits for the end of the last.

Since 6ce4944 each stream is written by a task of its own, which removes that trap and
[the limit of one core](shared-disk.md#what-was-changed).
With three streams to each keeper, an independent check found two of them silent for minutes: pings
go only where the present stripe does. Every stream now has TCP keepalive, for the sake of firewalls.

## Streams that grow

**Problem.** Linux's send buffer stops at 4 MiB, so one stream carries 72 to 104 MB/s at 35 ms, and the peak needs 110. `streams_per_link` was a knob that an operator had to find, and
more streams than needed did harm. `dev --wan` showed none of it, since it delays messages above TCP. Our kernel has no netem, so `verify/wan` delays packets in a TUN device.

| option | why not |
|---|---|
| Always eight streams | Descriptors and handshakes multiply by shards and peers. At a light load each stream idles, and starts slowly again. |
| Choose by the round trip, when dialling | Blind to loss and to caps on each flow, and it adds round trips to every reconnection. |
| Dial again with more | A link that ends loses the writes on it. |
| Give each stripe to whichever stream has room | It needs a header on each stripe, and delivery in order waits for a stalled stream all the same. |
| **Add streams to the live link** | Chosen. Notices in the link itself say when both ends switch, so a link that never grows has the bytes that it had before. |

A link wants twice the streams that its rate would fill. A stream holds 2 MiB for each round trip, unless it was seen to be held lower with no queue in the network. A full path, a policer and a peer
that does not read also leave a backlog, and more streams would only make the first two worse, so they do not count.

We offered one link 110 MB/s at 35 ms for 25 s (`examples/far_link.rs`), with packets of 9,000 bytes, on a quiet 8-core VM. Each cell is one run, from its sixth second on: MB/s, and a
typical second's median in ms. At most 24 MiB are in flight, which bounds the latency of a link that cannot keep up.

| the system's default | loss each way | one stream | growing | growing, and choosing the algorithm |
|---|--:|---|---|---|
| BBR | none | 86; 285 | 110; 60, and 300 at p99 in half of the seconds | **110; 38** |
| Reno | none | 104; 225 | 110; 37 | **110; 37** |
| BBR | 1% | 48; 510 | 104; 100 | 100; 130 |
| Reno | 1% | 3; 8,400 | 23; 1,000 | **100; 130** |

With packets of 1,500 bytes it carried 110 MB/s with a median of 44 ms, and about 85 with the loss.

**Widening first made it worse.** The rate fell from 57 to 15 MB/s, and reached 110 only in the fifth second. A new stream got a whole stripe of 256 KiB into a window of ten packets, the others waited
for it, and its slow start passed for a cap, which added yet more. Now its stripes begin at 2 KiB and grow by a sixteenth each turn, which both ends can compute. The full rate comes in the second second.

## Which congestion control

[We had concluded](shards-on-machines.md#congestion-control-is-not-the-lever) that it did not matter. That was on VMs whose noise hides it, with packets of 60 KB, of which BBR's four in flight are still a lot.
With ordinary packets, one stream at 20 MB/s stalls for 270 ms every ten seconds. With several streams the link stalls whenever any of them does. So far links use CUBIC, or Reno where a process may not choose that,
and BBR while two samples in a row show loss without a queue. On ten VMs we still could not tell the two apart: p99 at 6,000 writes/s was 93 and 226 ms with BBR, and 48 and 225 with CUBIC. Nor could we tell
stripes of 64 KiB from 256, so those stay.

What is left: a lossy link has BBR's pauses, and falls a tenth short of the peak. Without the module `tcp_bbr` it carries a fifth of it. CUBIC fills a bottleneck's queue, which other traffic there waits in.
