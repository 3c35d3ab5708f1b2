# After one compacted watch, later ones behind `etcd grpc-proxy` were silent (TP7)

**Who found it.** An independent check of the clients.

**How it showed.** A Node client was cancelled as compacted, listed again and watched again. That watch, and every other client's of the range, got `created` and nothing more. etcd 3.7 does the same.

**Cause.** The proxy keeps a cancelled watch while any client does, and joins later ones to it unless its last header is ahead of theirs. [Only cancellations with a reason](a-watch-of-too-large-a-revision-ended-in-silence.md) had such a header.

**Fix.** Every cancellation that was not asked for has it.

**Test.** `TestALaterWatchBehindTheProxyGetsEventsAfterACompactedOne`.

**Cost.** Behind the proxy, that response's header has no real revision. Its `compact_revision` is real.
