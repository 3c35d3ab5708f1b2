# PV4: two acceptors stopped the log with well-formed frames

**How it showed.** Two acceptors sent large heads or renewals as fast as they were taken. The cluster saved 1 to 48 writes in 40 s, where it saves about 4,000.

**Who found it.** An independent search for bugs in 0acf3d4.

**Cause.** Links share their threads. A link yielded after 128 operations however long they took, and the quota on replies applied only after decoding.
Limits on one message cannot cure that: pings alone kept a thread busy.

**Fix.** Each acceptor has one allowance of processor time at each keeper (`net/src/allowance.rs`). All reading from it is charged by the thread's clock, so
TLS records, renewals and decoding are covered without a list of them. Requests pay for their replies in advance, and anything else gets 2% of a thread. A link yields
after 0.25 ms, also beneath TLS. Only two large frames may be on their way in from one acceptor, and one that ends its links at once is called once a second.

Handshakes cannot be charged to anyone, so they have threads of their own: one for a node's calls, and one for each port.

A thread for each acceptor would have cost more wake-ups for each batch, and left a flood a whole core for each liar on each keeper.

**Tests.** `TestHostileFloodOfLargeHeadsStopsNothing`, `TestHostileFloodOfRenewalsStopsNothing`, and those of `verify/scenarios/hostile_floods_test.go`.
On four busy cores, the cluster saved 68 to 96% of its writes under each of five floods, where it had saved 4 to 59%. Beside 2,400 handshakes under way at
the client ports it saved about half, where it had saved under a tenth.

**Cost.** Two readings of the thread's clock whenever a link to an acceptor is read. Up to three more threads in a node. A rebuild is slowed only if a page takes more
than 20 ms to read. Idle, at 4,000 requests a second and in a rebuild, honest acceptors used at most a quarter of what requests paid, and none was paused.

**What is left.** One frame is decoded in one go, for up to 15 ms.

## An independent attempt to break it

**What broke.** The first 10 ms of each handshake were free, and a call that failed was made again after 50 ms. So an acceptor that answered the hello with
a TLS record for each byte, and then with nonsense, was charged nothing. With eight shards one liar drew 785 calls in 4 s, and the keepers took 5.6 s of processor time.
Now calls have an account of their own, and while that is in debt each link calls once a second: 105 calls, and 3.3 s. Open links are not paused by it.
`TestHostileCallsThatFailAreMadeSeldom` shows it. The cost: an acceptor that has long refused several shards' calls is reached up to a second later once it relents.
A liar can still take 1% of the calling thread for each shard and stream.

**What held.** The one thread for calls did not wedge a start: on four busy cores, 64 shards, 8 shards of 8 streams, and 12 of 16 began to serve no later than before.
The namesakes of `TestHostileFloodOfRenewalsStopsNothing` are now refused before any signature is checked, so a flood of renewals with a true chain was added. It is held back.

Three wiped keepers rebuilt four shards in 3 to 7 s and lost no link: with 400 MB of 8 KiB records, 600 MB of 1 MiB, and a million of 64 bytes.

**Not tried.** A liar that provokes fetches to earn their 20 ms.

A flood of handshakes still kept new connections out of its port. See [crowded-ports](crowded-ports.md).
