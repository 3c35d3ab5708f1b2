# A prefix cannot tell whether it is one partition

## The problem

Under `dev` a key's partition is the key up to its last `/`. Then `patient/7/` is a partition, and a
range over it must work. But `patient/` is a partition too, of keys such as `patient/x`, and a range
over it also covers `patient/7/allergy`, which is in another shard. The two requests look alike.
Sending each to the shard of its prefix answers the second with a part of the records, in silence.

## The options

These were weighed by counterexample. Only the last two were built.

| | why not |
|---|---|
| Refuse if the prefix's own shard holds a deeper key | With few deeper keys, none may be in that shard. |
| Ask every other shard whether it has any | Each patient's read costs a call to every shard, and stops when any one does. For a delete it is still wrong: a deeper key can be written between the question and the delete. |
| Hash only the first two parts of every key | Exact, but keys under one long prefix all land in one shard. |
| A fixed depth, chosen for the cluster | Exact and free: a range that stops short of the depth is refused by its looks. But it is not "the last `/`". |
| Mark branches | Exact, at the price below. |

## The choice

Both. `init` writes `partition_depth = 2`. Without a depth, a keeper that is to write `a/b/c` first
commits a mark for `a/` in the shard of `a/`. A range there looks for the mark in its own snapshot,
so the two are ordered by one log. Marks are for good, and keepers remember those they have made.

The price: the first write below a new prefix takes one more commit, and needs another shard to be
up. With `patient/7/allergy` that happens twice in a keeper's life. With `patient/7/notes/1` it
happens for every patient, and `patient/7/` can no longer be read atomically, which is why real
clusters should set a depth.

A test tries every range over all keys of up to four bytes from an awkward alphabet: whatever a
range covers is in its shard, or below a mark there.

## Forwarding

A keeper without a seat must reach the leader in one hop, so every keeper asks every other, 20 times
a second, what it leads. The same answers let each work out by itself whether to hand a shard over
(`keeper/server/balance.rs`). A fixed order of preference would have been less code, but with four
shards on three keepers it leaves one leading three after some failures.

Each shard has connections of its own. That cost nothing to build, since a link already was one
shard's, and a stuck shard then cannot block the head of another's queue.

## Spreading only what is named

With `partition_depth = 2` every tree was spread. An application could not watch `/` or compact, and a transaction over a patient and an index entry
succeeded 160 times of 615 on four shards, by the luck of the hash. So `init` now writes `spread = ["patient/"]`, and such a transaction is always refused.

| for the other keys | why not |
|---|---|
| Each tree in the shard that its first segment hashes to | It balances better, but no transaction could span two trees, and a range over keys without a slash would need marks again. |
| **All in shard 0** | Chosen. Leases and a Compact without a shard go there too, so an application that knows nothing of shards works. |

The prefixes are parts of keys, so acceptors are not told them, and they cannot be in the charter. The shard key's check covers them instead: a keeper with another list does not
start, and `recover` takes the list from the log. One thing broke: `import` found a source's shards by probing random keys, which now all land in shard 0. It also asks by number.
