# Checking the request path

An independent check of [writes that are sent again](../docs/architecture.md#a-failover), [the cache](cache.md) and [the write path](write-path.md).
[verify/PROMISES.md](../verify/PROMISES.md#the-request-path) lists the promises.

    cd verify && go run ./campaign -only ^crowd          # and any round with -cache 64KiB

## What the old campaign could not see

Its fifteen clients never fill a connection, make a thread busy, or miss a cache of 1 GiB. So the new rounds add a crowd: 2,500 callers on one connection
to each keeper, in bursts, over an archive nine times the cache, with the page cache emptied twice a second. One call in twenty is given up early.
Every write also creates a key of its own, whose version says how often it was applied.

Both can see a write that is applied twice. We built a keeper that forgets a receipt unless it has a reply. It failed `crowd-outcomes/0`
("applied 2 times") and all three rounds of `leader-and-two`.

## What failed

**A client that hung took 128 MiB.** A response of up to 64 KiB was handed to HTTP/2 and no longer counted, which mattered little
while a connection had 256 calls. With 2,048, eight such clients took the leader to 1,139 MiB. Now a response over 16 KiB holds some of its connection's
room until its last byte is written, and the peak is 289 (`TestUnreadResponsesDoNotPileUp`). Only the stock client's behaviour was tried.

**A leader with two slow standbys, lost together with two acceptors, stops the log until one of the three is back.** That happened in four rounds of four across
the WAN, with each connection to a standby held to 256 KiB/s. `inspect` showed the same each time: the last slots were on one or two of the surviving acceptors.
The leader had gone on alone, so no standby had them. This is [the known limit](keepers-copies.md#what-is-left), and not cured.
But it takes only slow links to get there, not dead standbys, and the threat model now says so.
The round asked for more than is promised, and now requires service once the acceptors are back.

One more round was wrong at first: it waited for a deleted record to be erased while 128 MiB of history still held it. With short history, that wait ended.

## Seen in the code, and not tried

- A write that has stepped aside is refused after a quarter of `request_timeout`, even while its rehearsal runs. On a very slow disk a large one may need a second try.
- Memory is bounded for each connection, but the connections of a client with rights are not counted.
- A keeper with no seat in a shard sends no write again, so its clients get an unknown outcome when the keeper that it forwards to dies.

