# Replacing a node

Settled by argument, and tested on real processes. Nothing here was measured.

## Revoking

A revocation list would be a second file to hand round, beside the `cluster.toml` that a move changes
anyway. Instead a certificate names a generation, and only the one in the file counts. Nodes reread
the file four times a second, and ignore a copy that would lower a generation.

The old and the new process of an acceptor must never both be heard. Telling the operator to wait
would leave that to memory, so `replace` withholds the new certificate until every keeper reports
the new generation. A link checks the generation after reading each message, and not just when it is
told of a change: otherwise a keeper could confirm, and then count one more vote from the old process.

The first design resumed an interrupted run by issuing the generation that the file already named.
But a missing certificate may only have been moved to its machine, and then two would be valid. Every
run now takes a new generation.

## Forgetting a share number

A provider keeps what it was sent, and catch-up sends shares of old dealings. So a number that left a
zone counts until the trim point passes every slot that the old machine can have seen. The log's end
when the command starts is too early, because the leader goes on sending until it notices the file.
The bound is taken after every keeper has confirmed: the leader's end, plus a window of slack. If
there is no leader just then, the number is recorded with no bound, and a later run supplies one.

The cost: a cluster that only inserts never trims, and so never releases a number.

## What revocation does not reach

Stock clients check only the authority and the host name. A replaced keeper's certificate can still
pose to them as its old host, if it can also take that address.
