# Two more keys for keepers

## The signing key

Keepers sign ballots, openings and watermarks, and take them back from acceptors later. The signature
must verify for a keeper with an empty disk, years on, and for `recover` with no keeper at all.

| | why not |
|---|---|
| Each keeper's certificate key | Certificates and the authority rotate, and replaced keepers are revoked. A verifier would need every key that was ever valid, from somewhere that no liar controls. |
| A MAC under a key of the keepers | Faster, but `recover` and `inspect` could check nothing once the key was lost with both sites. |
| One Ed25519 key for the cluster | Chosen. All keepers are trusted alike, so nothing is gained by telling them apart. |

The price is a secret that must outlive both sites, or else cost a `recover`, and that cannot be changed
in place. The public key is in the charter, so folders' stamps and every handshake pin it.

A `cluster.toml` without the line still parses, because `plan` is useful on a layout that has no keys
yet. `serve` and `recover` refuse it, and `dev` makes the keys if nothing has been stored.

## The shard key

The shard was `xxh3(partition) % shards`. A provider sees which shard each write goes to, so it could
rule out patients, or confirm a guess over a few writes. The hash is now SipHash-2-4 under a random key.
It is the standard pseudorandom function for short inputs, and all a provider sees of it is the remainder.

| hash of a 16-byte partition | best of nine loops, on a 32-core VM |
|---|---|
| xxh3, unkeyed | 1.4 ns |
| SipHash-2-4 | 15 ns |
| HMAC-SHA-256, key prepared | 149 ns |

The hard part is that the key must survive the loss of every trusted machine.

| | why not |
|---|---|
| Derive it from the signing key | `recover` would need that key, and could never change it. |
| Have `recover` partition the records again | Revisions and history are per shard, so every record would get new ones. |
| Put it in `cluster.toml`, encrypted under the signing key | One file fewer, but lost with that key all the same. |
| Keep it in the log | Chosen. |

It is an ordinary row, written by the command that makes a shard's first revision. So it is
secret-shared, cleaning carries it along, later commands pay no lookup, and there is never a record
without it. Keepers still read it from a file: one must route to shards in which it has no seat, and
while other shards are down. A check value in the charter stops a keeper with the wrong key, which
would answer that records do not exist.

What still leaks: writes to one partition always go to one shard. A provider that knows when a
patient was seen can learn that patient's shard by watching.

## What went wrong

- With a site key, a shard key and a public key, the charter passed the 120 characters to which the
  handshake cut the caller's copy before comparing it. Every node refused every other. Only the one test
  with all three keys showed it.
- A watch test relied on twenty fixed names reaching all four shards. Under a random key they miss one
  with a chance of 1.3%, so it now adds names until each shard has one.
