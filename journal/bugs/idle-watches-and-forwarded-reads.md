# Idle watches got other clients' forwarded reads refused (CL11)

**How it showed.** Beside about 1,020 idle watches with keys of 32 KiB, at a keeper that is no member of the shard, another client's reads got `too many requests`.

**Who found it.** An independent search for bugs in 0acf3d4.

**Cause.** Each idle watch keeps a question out to the leader. All clients' questions shared one bound of `queue_bytes`.

**Fix.** That queue is shared by name (`keeper/held_bytes.rs`): one client gets `queue_bytes`, and a second still half as much. A name's idle watches also
have only 16 MiB of questions out at once, so that they neither refuse its own reads nor fill the link. Questions carry the client, so the leader shares its threads by name as well.

**Tests.** `TestIdleWatchesDoNotShutOutForwardedReads` had stopped showing it. A watch that cannot begin ends its whole call, and with 50 to a call that can free the room again.
`TestIdleWatchesThatFillTheForwardingQueueRefuseNoRead` gives the last watches a call each. It failed before, and passes now.

**Cost.** Past 16 MiB, which is some 90,000 ordinary watches, a name's forwarded watches take turns of a second, and hear of events that much later. Each question between keepers is up to ten bytes longer.
