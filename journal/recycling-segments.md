# Trimmed segments are written over, not deleted

## The problem

Every run was fine for five seconds, and then p99 went from 36 to over 110 ms, with gaps of 77 to
114 ms in which no write was acknowledged. Five seconds is when the first trim comes.

Deleting 3.5 GB took 1.1 s on that disk (ext4 with `discard`, one queue): 20 ms a segment, about
what writing it had cost. Closing the file on another thread had hidden that from the writer, but
not from the device, and all seven acceptors trim at the same moment. With a disk each the stall
would be a seventh as long, but still on all seven at once.

## What was tried

At 60,000 requests/s with WAN delays, on a 32-core VM, for 24 s. The rows differ in other changes
too, so only the bytes are a clean comparison. They include deleting the folders at the end.

| | GB written | GB discarded |
|---|---|---|
| delete (4652c9c) | 21.2 | 20.8 |
| blank with `FALLOC_FL_ZERO_RANGE`, and reuse (2ae0092) | 24.7 | 24.9 |
| reuse as it is (cdd2539) | 29.1 | 6.8 |

**Blanking was a wrong guess.** It looked ideal: no change to the format, and trimmed bytes gone at
once. We took it to only mark extents as unwritten. On that kernel it discards them as well, which
we found only by reading `/proc/diskstats` after it was built and tested.

With reuse, the longest gap at 30,000 writes/s fell from 77 to 17 ms.

Later, [three spares were kept going round](pages.md#the-heap-never-stopped-growing).

## What reuse costs

- Old entries lie beyond the new ones, with good checksums. So a header's checksum now covers its
  file's serial number. An independent review then found that a keeper that starts over counts
  serials from 0 again, and brought erased entries back that way (a35488c).
- Deleted records linger: up to 5 s in a spare, and in the tail until it is written over, sealed,
  or the trim point has rested long enough for a purge.
- A reader may still have the file open, or a backup may link to it. Readers hold a shared lock, and
  such a file is not reused.
