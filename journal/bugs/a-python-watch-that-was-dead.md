# A Python watch seemed to succeed, and was dead for good (W1)

**How it showed.** With the `etcd3` package, a watch that was made while its shard had no quorum returned no error, and never had an event. With no fault, the same happened to a watch that
spanned shards or came to.

**Who found it.** A tester of the clients.

**Cause.** That package ignores `canceled` unless `compact_revision` is set, and takes even the id -1 for a watch. So every refusal and every cancellation with a reason was silent, also a denial.
[The fix for H3](a-watch-on-a-stuck-shard.md) had made a passing fault one of those reasons.

**Fix.** If the call's user agent has `grpc-python`, such a response ends the call with its reason as the error (`etcd-api/src/watch/library.rs`). The package raises that, and does not ask again by itself, so it cannot loop as Go's client did.
A made-up `compact_revision` would have ended only the one watch, but with a wrong error, on which programs load again and retry for ever.

**Test.** `TestAPythonWatchThatCannotGoOnEndsItsCall`, and the second half of `TestAWatchOnAStuckShardHoldsUpNoOtherWatch`. The tester's scripts with the real package now get errors.

**Cost.** The client's other watches get that error too, also those on healthy shards, and must be made again. One with a start revision is never refused for a stuck shard. A proxy that replaces the user agent brings the silence back.
