# An acceptor whose disk is full

It strips the shares from an Accept before the rules see them, so that it can go on taking promises
and the trim points that free its disk. Review found what follows from that: the leader's next Accept
leaves a gap, the answer is `Lost`, and the leader opens a new session at once and sends the same
32 MiB again, for as long as the disk stays full. Each new session also forgets for a moment that
the acceptor is low on space. A storage test reproduced the `Lost`; the traffic was not measured.

Considered, and not built:

- The leader ignores `Lost` from an acceptor that is low on space. But a new session can be lost
  before its first heartbeat has said so.
- The leader waits before it prepares again. Without a session the acceptor confirms no reads, and
  hears of no trim.

Chosen: a full acceptor treats an Accept that does not fit as one that carries only the trim point,
which is a message that the leader could have sent anyway. The leader's window fills, and its rule for
stalled disks opens a new session after five election timeouts. The price is that catching up may
begin up to that long after room is made.
