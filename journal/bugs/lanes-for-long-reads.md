# Four clients could keep all the lanes for long reads (CL5)

**How it showed.** Four reads that had been given up, or four clients that took 6 MiB at 8 KB/s, shut out every other long read and large watch event.

**Who found it.** An independent search for bugs in 0acf3d4.

**Cause.** A long read had no bound on its work, and never looked whether its caller had gone. It then kept its lane until its last byte was sent.

**Fix.** [CL2](one-request-stops-all-keepers.md) bounds the work and stops it. A finished response now trades its lanes for room by its real
size, of which a keeper has 512 MiB and a connection 64 MiB (`etcd-api/quota.rs`). If there is none, it keeps the lanes.

**Tests.** `TestAbandonedReadsGiveUpTheirLanes` and `TestSlowReadersDoNotShutOutLongReads`.

**Cost.** Up to 512 MiB more at a keeper.

**What that left.** The room was shared by connection and not by name. So four slow readers of over 64 MiB each, or one client with many connections, could
still keep the lanes. A watch that was cancelled freed its lane while its page was still being built.

## An independent attempt to break it

The change was read, and both tests passed. Nothing was found beyond what was left, and no new recipe was run.

## The rest

**Fix.** The lanes and the trade are gone. A long read takes 256 MiB from a [pool that is shared by name](slow-requests.md), and gives back what its response does not need.
A name may hold 768 MiB of the keeper's 1 GiB, which leaves room for one more. The thread that builds a page holds that page's room, and stops once its watch is cancelled.

**Tests.** `TestSlowReadersOfHugeResponsesDoNotShutOutLongReads` (four responses of 66 MiB) and `TestASlowReaderOnManyConnectionsDoesNotShutOutLongReads` (twelve of 63 MiB)
failed before, and pass now. So does `TestCancelledWatchesMakeNoPagesBeyondTheirRoom`, in which one watch at a time took 412 MiB before, and 88 MiB now.

**Cost.** One name makes three long responses at once, and not four.
