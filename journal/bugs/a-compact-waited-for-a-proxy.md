# K196: a Compact of Go's client waited for a proxy

**Who found it.** Kubernetes' storage test `TestCompact`, with four shards on a quiet machine.

**How it showed.** It allows 100 ms for a transaction and a Compact. It failed 5 runs of 5, and passed 5 of 5 with 0.2.0. No release had the bug.

**Cause.** With several shards, a Compact on a new connection waited at least 250 ms for [the probe of `etcd grpc-proxy`](shards-behind-grpc-proxy.md), if it had the headers of any Go program. A new client's first Compact took 228 to 370 ms, and 7 to 26 with 0.2.0.

**Fix.** Go's client adds `client-api-version` in an interceptor, and the proxy puts its own in that one's place (`etcdmain/grpc_proxy.go`). So only a Compact without that header waits, and the same Compact took 17 to 60 ms. One with the certificate of a proxy that is known is refused as before, with or without the header.

**Wrong guesses.** We took the proxy's headers for those of Go's client, since it is built on that. We also took the failure for noise, since on a crowded machine 0.2.0 fails that test too.

**Tests.** `TestACompactOfGosClientWaitsForNoProxy` fails without the fix. `TestTheProxysCompactLacksTheHeaderOfGosClient` pins what the fix relies on.
It passed with the proxies of etcd 3.4.23, 3.5.21, 3.6.17 and 3.7.0. A Compact that was a new proxy's first call was refused, 3 times of 3 with each.

`TestCompact` itself has run with the fix only at a load of 190 to 590, with its cluster on two shared cores:

| build | passed | where the others failed |
|---|---|---|
| Before the fix | 0 of 15 | 14 at the first Compact, and 1 at the first transaction, which comes before it |
| With the fix | 22 of 30 | All 8 at the first transaction |
| 0.2.0 | 32 of 35 | 2 at the first transaction, and 1 at the first Compact |

There, a new cluster's first transaction took a median of 80 ms, and 69 with 0.2.0, in 12 runs each. Whether that difference is real is not known.

**What is left.** A Go program that calls gRPC by itself, or that replaces the interceptor too, has the proxy's headers. Its Compact still waits on a new connection, unless it names its shard.
