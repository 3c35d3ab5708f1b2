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
