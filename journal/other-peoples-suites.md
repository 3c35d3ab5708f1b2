# Other people's suites

## The problem

Our own tests check what we thought of. Kubernetes' suite ran 70 tests here, where an earlier trial had counted 139, and no other suite had been run.

## Kubernetes

The 70 are all of `storage/etcd3`. The watch cache, `storage/cacher`, also starts a server, and was left out. Release 1.37 has 135 tests there. The earlier trial left no list,
so it is a guess that its 139 were these two packages in an older release. `verify/kubernetes/run` now runs both.

All 205 passed, on one shard and on four, and kube-apiserver 1.34 served through each keeper's death. `TestCompact`, which had failed once, allows 100 ms for a TLS handshake and a commit, so a crowded machine can fail it again.
The tests of `registry/generic` cannot run, since they connect without a certificate.

## Others, run once

| suite | result |
|---|---|
| etcd 3.7.4's integration tests of KV, transactions, leases, leasing, watches, locks, elections, recipes and mirrors. A stand-in for their framework started a cluster for each. Those that reach into the server or its bridge were left out. | 192 of 203 |
| `etcd3gw`, over JSON | 23 of 23. On four shards its read of all keys is refused, as it should be. |
| OpenStack's `tooz`, over JSON | 65 of 65; it skips 18 for this driver |
| Patroni's `etcd3` store, without a database | Two members raced for the lead, renewed it and handed it over. |
| `etcdctl` 3.7.4, on four shards | Each group of commands works, or names ours. `check datascale` fails, since it wants metrics on the client port. |

Four of etcd's tests failed at first for three reasons, which are fixed:

- Leases that end together were listed in the order of their random ids. Ids now rise with time.
- A watch from a negative revision is refused by etcd 3.7. Doing so ended the whole call of a Python client, which a test forbids, so that change was taken back.
- RangeStream refused a sort target with no order. It is now answered as one Range.

Two more ran out of time at a load of 240: one its own 10 s for 1,001 puts, and one the 100 s that we had allowed. Both passed in a second run, with 250 s allowed. These still fail:

| tests | why |
|--:|---|
| 3 | Hash and HashKV are refused. |
| 4 | They expect ten revisions of 1 MiB in one response of a watch. Ours end after 1 MiB, which most clients' limit of 4 MiB needs. |
| 2 | They set the server's limit for one put. |
| 1 | It expects 25 small keys to be streamed in two chunks. |
| 1 | The stand-in did not wait for a restarted keeper to listen. |

`etcdctl get --prefix` across shards said to make the range `serializable`, but not how. The error now names the flag, and `blindlog-shard`.

## A first record with nothing installed

`dev` printed a line for `etcdctl`, which a newcomer lacks. `curl` would need three certificate flags, base64 both ways, and a keeper that is still alive.
So the program has `put` and `get`, on the client that `import` and `restore` already use, and `dev` prints a tour. A test pastes its lines into a shell.
