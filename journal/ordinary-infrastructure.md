# Ordinary infrastructure

Each fault here was first shown by a script against 0.1.0, taken from what operators of other stores report. The tests are
`verify/scenarios/infrastructure_test.go` and `names_test.go`, and `crates/tools/blindlog/tests/cli/slips.rs`.

## Requests that are not gRPC

gRPC reports failure under HTTP 200, so a JSON put looked saved. Method, content type, path and version of HTTP are now checked, and plain HTTP is answered too.
The first version answered and dropped the stream. HTTP/2 then resets it if the request is still arriving, and curl 7.88 showed no answer in 10 of 60 tries.
The request is now read to its end, for at most 3 s.

## The log

With stderr's pipe full, no keeper saved a put. Lines now go through a queue of 4 MiB to a thread of their own. Errors at exit and panics go the same way,
or a node that had failed would hang half dead. `tracing-appender` was not tried: the queue is 50 lines, is bounded in bytes, and says how many lines it dropped.

## `/health`

It was a constant. The options:

| option | outcome |
|---|---|
| Sync a file at each check | Not built. Anyone may call the port, and it misses a stuck thread. |
| Note when each write or sync of a log began | Built. Alone it failed its test: a keeper with a hung disk said 200 for 90 s, stuck in a call that was not noted. |
| Once a second, have every network thread and shard answer, and ask the keeper whether its jobs get on | Added. With syncs of folders noted too, the test passes. |

The limit is 10 s, since the answer may restart the node, and the cluster has long gone on without it by then.

## Names

A look-up fell inside the handshake's 3 s, and glibc takes 5 s when its first name server is dead, so keepers never reconnected. A longer limit would
have slowed every redial. Now one look-up runs for each name, outlives its caller, and is remembered. A failure takes nothing away.

For several addresses, the first design rotated them for TCP, and moved one to the back if its handshake stalled. Links recovered, but `status` calls once and waits
1 s, and never got past an address that took the connection and stayed mute. Now whole handshakes race, 250 ms apart, and the winner is tried first next time. That is less code.

A node whose own name is loopback could listen on each interface's address instead. That needs netlink, which the systemd unit forbids, and misses addresses that come later.
It takes the wildcard, unless every node's name is loopback: such a cluster is on one machine, and its nodes may share a port.

## Ends of connections

- **TLS 1.2** cannot change keys, and rustls closes after 2^24 records. It does not tell its count, so the keeper counts flushes and bytes, and sends GOAWAY at half. A client that sent pings got it after 8,353,898 answers.
- **An answer left to the kernel** was dropped, because the kernel gives up on a closed socket once its pauses reach their limit, and we had set that to 1 s. It is put back before closing.
- **Metadata.** The `h2` crate answers an oversized header block with 431 by itself. Its limit is now 64 KiB, and ours 32, so the band between gets a reason. A higher one
  would multiply what HPACK can make a keeper hold before a call is charged.
