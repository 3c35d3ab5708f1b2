# Four clients could keep all the lanes for long reads (CL5)

**How it showed.** Four reads that had been given up, or four clients that took 6 MiB at 8 KB/s, shut out every other long read and large watch event.

**Cause.** A long read had no bound on its work, and never looked whether its caller had gone. It then kept its lane until its last byte was sent.

**Fix.** [CL2](one-request-stops-all-keepers.md) bounds the work and stops it. A finished response now trades its lanes for room by its real
size, of which a keeper has 512 MiB and a connection 64 MiB (`etcd-api/quota.rs`). If there is none, it keeps the lanes.

**Tests.** `TestAbandonedReadsGiveUpTheirLanes` and `TestSlowReadersDoNotShutOutLongReads`.

**Cost.** Up to 512 MiB more at a keeper.

**Still open.** The room is shared by connection and not by name. So four slow readers of over 64 MiB each, or one client with many connections, can
still keep the lanes. A watch that is cancelled frees its lane while its page is still being built.

## An independent attempt to break it

The change was read, and both tests passed. Nothing was found beyond what is said to be open above, and no new recipe was run.

## Tests of what is still open

`TestSlowReadersOfHugeResponsesDoNotShutOutLongReads` (four responses of 66 MiB) and `TestASlowReaderOnManyConnectionsDoesNotShutOutLongReads` (twelve of 63 MiB)
are expected to fail. With four of 63 MiB, or eleven, they pass.
