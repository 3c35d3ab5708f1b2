# One dealing id per term, and ballots with a nonce

## The problem

Shares must be matched by dealing, and a dealing must name its predecessor. Our first plan was to
draw a random id for every slot. A log of 2 TB has millions of slots, and a failover may
have 50,000 in flight. With an id each, an acceptor needs an index of tags on disk, a promise is a
stream, and finding where two logs part takes several round trips.

## Options

1. **A random id per slot.** Tags cost 16 bytes a slot wherever they go: 800 KB per promise at
   50,000 slots, and no bound at all for a keeper that is far behind.
2. **A random id per term.** A leader deals each slot at most once, so (term id, slot) names a
   dealing just as well. A whole log's tags become one run per leader there has been.

This was settled on paper; only the second was built. The seed, which is what must be fresh,
still is for every slot.

## What followed from it

- An acceptor's whole memory apart from shares is a `Ledger` of a few runs. It goes into every
  promise entire, and is written only when a leader changes or the log is trimmed.
- Two logs that agree on a slot agree on all before it, so one comparison of runs finds where an
  acceptor must be caught up from.
- A damaged share does not take its tag with it. "I voted for this and cannot read it" needs no
  special record: the ledger says the first half, a failed fetch the second.
- The id is the nonce of the ballot. A keeper that has lost its disk may pick a ballot *number*
  again, but never the ballot, so an equal Prepare is always the same leader asking again. That
  lets one message open a session both in phase 1 and after every reconnection.

## The price

A leader may never change its mind about a slot within a term. So recovery proposes nothing, not
even by tag, until it has found the end of the log and rebuilt all of the uncommitted tail.
