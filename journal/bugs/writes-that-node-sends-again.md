# Node's client sent a write again, and it was applied twice (L3)

**How it showed.** With npm's `etcd3` and its default settings, 14 of 2,847 puts were applied twice while keepers were killed, paused and cut off. The caller saw one success. Eight had followed `request timed out`, and six a broken connection.

**Who found it.** A tester of the clients.

**Cause.** That library sends any call again after UNAVAILABLE, also a write whose outcome is unknown. It does the same to etcd.

**Fix.** With `grpc-node` in the user agent, a write's `request timed out` has the code FAILED_PRECONDITION, which the library hands to its caller (`Library::error_of_write`).

**Test.** `TestANodeWriteThatTimesOutIsAppliedOnce`.

**Cost.** That code differs from etcd's, and such a caller now sees the error.

## What is still open

When a connection breaks, the error is the client's own, and the write is still sent again. No server can cure that. etcd's requests carry no id, so the second is byte for byte what a program would send that meant to write twice.
`TestANodeWriteWhoseKeeperDiesIsAppliedOnce` shows it, and is expected to fail. A [request id](../request-ids.md) cures it. Without one, turn the retries off, with `faultHandling: { global: noop }` (`noop` is cockatiel's).

An independent check saw Python's `etcd3aio` apply a put twice too, after a broken connection and after a timeout. `rpc_max_attempts=1` cures both. It shares its user agent with `aetcd`, which goes by etcd's codes, so it gets no other code.
