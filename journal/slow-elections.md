# Electing a leader with slow acceptors

With two acceptors dead, a third taking 400 ms to sync, and the leader restarted, 391c1fb ran 130
campaigns in 94 s and elected nobody. A promise takes more than one sync, which is longer than the
election timeout. Until five had promised, the candidate called itself unhealthy, so a rival began, and
put more syncs in the slow acceptor's queue.

The usual cure is to double the timeout after each failure. Alone, that is slow here, because every
failed ballot leaves work that the next must wait behind. And it must not outlast the trouble, or it
slows the next ordinary failover.

Keepers trust each other, so a candidate can simply say that it is waiting. While five acceptors
answer its pings, which touch no disk, a rival would wait just as long, and does not run. Doubling is
kept for keepers that cannot hear each other.

Three other timers restarted the work:

| timer | now |
|---|---|
| "Too few acceptors answer", after 3.5 s without sessions | Only if they do not answer pings either. |
| "Recovery is stuck", after 10.5 s | Only for missing shares, never for promises. |
| A session is given up after 3.5 s without an acknowledgement, or 1 s of silence | An answer that comes too late sets that acceptor's limit to twice what it took. |

The last is still needed to resend what was lost, which is why it goes by a late answer and not by
the timeout itself: lost messages then lengthen nothing. During recovery only a needed acceptor
gets the longer limit, so that a liar cannot teach the leader to wait for it.

    cd verify && go test ./scenarios -v -run ElectionFinishes -args -timed

| each sync takes | 391c1fb | now, always in one campaign |
|---|---|---|
| 400 ms | none after 130 campaigns | 2.9 to 4.1 s |
| 2 s | none after 153 | 19 to 29 s |
| 10 s | not run | 69 and 99 s |

That is seven to fifteen syncs: the writes that were queued, the promise, the opening and the first
batch. We did not try to make them fewer.

With 10 s syncs, challenges queued behind the writes, and an honest acceptor was named for ignoring
them. A challenge is now repeated only once the shares sent before it have been acknowledged.
