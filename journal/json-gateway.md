# The JSON gateway, and rights for roles

## The gateway

Patroni, APISIX and `etcd3gw` speak only etcd's JSON, over HTTP/1.1. Our gRPC server is written on `h2` directly, and its calls, watches and memory limits all
work on HTTP/2 streams.

| option | why not |
|---|---|
| Call the services from an HTTP handler | Each rule of `connection.rs` again: the second check of rights, request ids, room for responses. Watches would need a second transport. |
| A proxy that dials the client port, as etcd's does | It has no client's certificate. etcd refuses names from certificates there for that reason. |
| **A gRPC connection in memory, opened in the caller's name** | Chosen. It costs a copy and HTTP/2's framing, and JSON costs more than that. |

For the JSON itself, `prost-reflect` needs no generated code, but keeps a map for each message, so a range of small records would take tens of times its size.
`pbjson` generates `serde` code for the types that we have. Our `.proto` had tidied etcd's names (`dbSize`, `peerURLs`); they are part of the JSON, so they went back.
`pbjson` refuses `null` for a number, so nulls are dropped first. Unknown fields are ignored, as in etcd, since real clients send some.

A response waits for room and is never refused for it. A refusal says that nothing was done, and the response may be that of a write.

A compressed request states its inflated length in its last four bytes. Room is taken for that before inflating, and a message that inflates to anything else is refused.

`verify/compat/gateway_test.go` sends the same JSON to etcd and to blindlog, over both versions of HTTP, and requires equal answers.
Python's `etcd3gw` put, compared, listed and watched through it. A range of 2,000 records of 8 KiB took 0.50 s with `curl` over either version, and 0.61 s with `etcdctl`, on a crowded machine.

## Wildcards

`patient/*/Observation/` is what people type, so it had to work as typed. But in a file of format 2 that string has always been a plain prefix, and the upgrade's
steps tell operators to set `format = 3`. A separate spelling, `{ pattern = ... }`, could never widen a right, but would refuse the natural one for ever.
So the plain string is a wildcard in format 3 only, and the one change that would reinterpret an existing string is refused.

A range is covered if it lies within one prefix that the wildcard stands for. A range across patients is refused even if every key in it happens to match:
its answer would otherwise depend on keys that the client may not know of.

`put` does not allow a lease, since the end of a lease deletes the key.
