# Ending a lease in several shards

## The problem

In [the first design](leases.md#shards) a copy was known by its lease's id, and the steps between shards ran in the client's call.
A late step deleted a later lease's keys, and a dropped one left a dead lease taking puts.

## The design

| step | where | what it stores |
|---|---|---|
| Revoke, or the time is up | The home | The lease is closing. It still exists, but no copy gets more time. |
| Doubt | Each copy | It takes no more keys, and has a new ticket. |
| End | The home | The lease and its keys there are gone. Only now can a client see that. |
| End | Each copy | The keys of that grant are gone. |

Every state between is a row that the shard's leader finds and finishes. A call that waits takes the same steps, since the leader looks only every 200 ms.
Each step names its grant or ticket, or only causes a question, so it may be repeated or late. Both numbers come from the slot, and need no counter.

A renewal saves a lease that is closing because it was due. If it had to wait for the end instead, one shard without a quorum would hold up all renewals on that call.

| option | why not |
|---|---|
| Grant numbers alone | A put names only the id, so it would still pass on the old copy. |
| End at the home first, and hold the id until the copies are gone | A put could succeed in another shard after a client had seen the end. |
| A tombstone in each shard, against late word | It must be kept for ever, or folded into a floor that a far keeper's commands may never reach. With a ticket, late word finds no row that awaits it. |
| Ask the home for every put | It doubles the commits of each put, and the answer can still be late. |

## What it costs

A lease does not end while a shard with a copy has no quorum, so its lock in shard 0 stays too. A Revoke with copies takes four commits, and their expiry up to 200 ms and two commits more.

## Beside 0.2.0

New fields go at the ends of commands, replies and rows, where 0.2.0 ignores them, and missing ones are read as zero. Until `upgrade` every grant and ticket is zero, and no lease closes.
`end_unnumbered` and `revoke_unnumbered` go with protocol 12.

## How it is checked

`leases_in_shards.rs` runs the real steps on three real stores, and delays, repeats and drops each command and reply. Six mutants remove one rule each, and its first seed catches all six.
