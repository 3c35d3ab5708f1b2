# One client's watches and connections exhausted a keeper's memory (CL7)

**How it showed.** 30,000 watches on one connection, each padded with an unknown field, held 2,582 MiB against a quota of 128 MiB. And 197 connections whose
watchers read nothing took a keeper to 3,074 MiB, with 20 MiB of records.

**Who found it.** An independent search for bugs in 0acf3d4.

**Cause.** A watch was charged for its keys, but those were slices that kept the whole message. Watches, pages and responses were bounded for a connection, and not for the keeper.

**Fix.** A watch copies its keys. Watches, pages and responses take from [pools that are shared by name](slow-requests.md), and a response keeps its room
until its last byte is written. Stalled watchers could then keep all of their name's room for pages. So a call that has stalled for 20 s with pages in hand is dropped, if anyone waits for that room.

**Tests.** `TestOneConnectionsWatchesStayWithinItsQuota` (now 163 MiB) and `TestStalledWatchersOnManyConnectionsLeaveAKeeperSmall` (now 455 MiB) failed before.
`TestStalledWatchersKeepNoOtherWatchFromItsEvents` guards against what the new bound could cause, and passed before too.

**Cost.** Behind 150 stalled watchers, a watch of the same name waited some 20 s for its event. A name has at most some 190,000 watches at a keeper.

The third way in the same report, long keys, is [ST4](long-keys-in-memory.md).
