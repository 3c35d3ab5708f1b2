# PV4, continued: a flood of handshakes kept new connections out

**How it showed.** Beside 4,000 connections to a client port, each with a hello of 9 KB in records of one byte, 7 to 16 of 20 new connections failed.

**Who found it.** The author of the tests of what [the first fix](floods-from-acceptors.md) had left open.

**Cause.** A stranger chose what its handshake cost, and all handshakes waited in one line with a deadline of three seconds.

**Fix.** `net/src/port` serves the client, peer and monitor ports, each on a thread that also does the accepting.

- A handshake has bounds on bytes and records, counted beneath TLS. One whose caller has already hung up is not begun.
- Addresses share the places: a newcomer displaces the oldest connection of the address that has the most. Those that have been answered count apart, so idle
  connections displace no handshake that is under way. Addresses also take turns on the thread.
- Displacing at full speed would leave an honest caller at the stranger's own address a few milliseconds. So a full port lets callers wait up to a second in the kernel's queue,
  which is now as long as the kernel allows. It hurries again before that queue overflows, since the kernel would then drop callers of any address.

Three more holes were found by reading. A hello at the peer port, which any certificate may send, is JSON of 1.6 MiB that could grow a hundred times; it is now weighed before it is decoded.
A caller of the monitor port that hung up ended the survey, so that each caller began another. And an acceptor answered that port on the thread of its links.

**Tests.** `TestAFloodOfHandshakesKeepsNoNewConnectionOut` passes unchanged. `TestCrowdsAtEveryPortLeaveRoomForOthers` failed without the fix.
`a_hello_may_be_long_but_may_not_grow_much` is in `net/src/hello.rs`.

**Cost.** One more thread for the monitor port. A client whose first flight has over 8 KiB is refused. Beside a flood, a new connection takes up to a second longer.

**What no node can do.** Tell callers at one address apart before it has signed for them, or a stranger with thousands of addresses from thousands of clinics.
The [threat model](../../docs/threat-model/bounds.md#bounds-on-peers-and-strangers) says what holds then.

## A full port dropped callers while its line was moving

On a crowded machine `TestAFloodOfHandshakesKeepsNoNewConnectionOut` failed 7 runs of 12, with one to three of its 20 connections reset.
A full port took new callers at its pace on top of those that replaced finished ones, and each evicted the oldest, which was next in line.
Now both kinds count towards the pace. Side by side, the unchanged test then failed 5 runs of 18, with one reset in each.
So this is rarer and not gone: the honest caller has the stranger's address, and the oldest still goes when the line stands still for a millisecond or two. The test has not failed on cores of its own in a whole check.
