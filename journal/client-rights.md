# Where clients' rights live

Rights are key prefixes, and keys are as secret as values: `patient/4711/` in a portal's rights
names a patient. They must also change within seconds, on open connections. Settled by argument.
Rights have since moved [into the log](membership.md), and are [confirmed for every answer](stale-rights.md).

| where | for | against |
|---|---|---|
| In the certificate | Nothing to distribute | Each change is a new certificate and a revocation. TLS 1.2, which some stock clients need, sends it in the clear. |
| In the log, like etcd's users | Changes are ordered with writes | Revoking needs a quorum, just when things may be going wrong. With shards there are many logs. |
| A second file, for keepers | Providers never see it | A second thing to hand round, and to get out of step. |
| In `cluster.toml`, hashed | One file | Prefixes are easy to guess. |
| **In `cluster.toml`** | Nodes already follow it | It also goes to the providers. |

So acceptors get a copy of the file that is written afresh from its parsed form, less the rights. The
comments go too, since a rule that was commented out would otherwise slip through.

The price is that a change is not ordered with writes: a request that has passed the check completes,
and keepers follow one by one.

## The check

Prefixes become sorted spans, merged where they touch, so a range is one binary search. A test
compares that with trying every short key. Finding the client in the current file and checking one
key took 0.18 µs with 2 prefixes and 0.46 µs with 10,000, on one thread of a busy VM: at 40,000
writes/s, a few hundredths of a core. So nothing is cached on the connection, and nothing can go stale.

A revoked client's connection stays open and each call is refused. Closing it would turn "certainly
not written" into "unknown", and a stock client would only dial again.
