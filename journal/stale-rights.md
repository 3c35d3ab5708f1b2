# A keeper that has not heard of a revocation

## The problem

"When `cert revoke` returns, no keeper serves by the old rights" held for reads and writes, and the documents listed
exceptions for the rest. Three scenarios in `verify/scenarios/membership_stale_rights_test.go` failed at 48ba53e:

| the keeper | still gave a revoked client |
|---|---|
| lags by 1.5 s | an event from before the revocation, a second after the command had returned |
| is current | a progress report on an open watch, which nothing checked. This was in no list of exceptions |
| is cut off | Status, MemberList, `status`, `fetch --from` with every client's prefixes, and `declare-lost` |

The first passed until its lag was raised by degrees. A keeper that suddenly hears nothing stops serving watches.

## Watches

| option | |
|---|---|
| The command waits for every keeper, or for its lease to end | Events wait for nothing, but a clock decides. |
| Confirm when a watch wakes, and then read | A client that stalls may read its history long after the confirmation. |
| Confirm while the batch commits | It would hide the wait for a quiet watch. It takes a round for each batch while anyone watches, and a second path for watches that lag. Not built. |
| **Read the pages, then wait for a read index** | Chosen. It is the rule for a read, with the page in the place of the request. |

A call had room for four pages. Held for a round trip each, that would be 200 a second for all its watches. So room is
now counted in bytes, with the same bound, and a watch that lags reads on until the room is full. Calls that come within a
millisecond share one read index.

**The price is one round trip for each event.** With `dev --wan larkspur` in memory, on a shared 32-core VM, one run each:

| | before | after |
|---|--:|--:|
| A put, median of 100 | 24 ms | 24 ms |
| From sending it until its event arrives | 24 ms | 45 ms |
| The same until 300 watches on one call have it, mean of 20 | 34 ms | 66 ms |
| One watch reads 20,000 events of 8 KiB from history, median of 3 | 0.21 s | 0.57 s |

## Without a quorum

A keeper cannot tell an outage from being cut off while a revocation commits elsewhere. Yet `status`, `fetch --from`
and `declare-lost` are for outages. So they cannot rest on anything that `cert revoke` withdraws.

Asking the acceptors would not do: their copy of the configuration is unsigned, and a command does not wait for it.
The administrator's folder already has the signing key, which no change of rights withdraws, and whose holder is trusted
as a keeper is. So a command signs its own certificate's key with it, and is then served as before. Any other
administrator waits for a read index. Any shard's will do, since a change returns only when every shard has it.

The price: in an outage, `status` with an `admin` bundle alone shows the acceptors, and of a keeper only that it runs.

## Checked

At aeac9c6, on a shared 32-core VM: `campaign -seed 1601 -only ^steps -steps 66`, and with four shards and `-seed 1602 -soak 15` the
rounds `soak`, `stuck-shard`, `ghosts/1` and `watched-moves`. None of 11 rounds failed, with 133 faults, 691,000 requests and 1.56 million events.

Of all scenarios one failed, `StatusNamesWhyWritesAreRefused/slow_link`: the keepers kept electing, and `status` said that and not
"slow link". At a load average of 80 it failed 7 times of 35, and 3 of 36 before this change. That does not tell whether the change matters.

## What is left

- A response that was confirmed before the change may arrive after it. Without a clock, nobody can tell a process that
  froze before its `write` from a slow network. For a watch this is at most the 16 MiB that its call has in hand, and a
  keeper that has heard of the change drops all but two responses of that.
- Nodes' certificates are another matter. A keeper that has been away admits a replaced keeper until it hears of that,
  because hearing from other keepers is how it learns anything.

Serializable reads needed nothing: they are served linearizably.
