# A restarted keeper took calls before it had links (A15)

**How it showed.** A keeper that was no member of a shard, and 50 ms from the others, failed puts with `no leader` half a second after each start. They had no effect. Every keeper of a pool is such a keeper.

**Who found it.** A tester of the clients.

**Cause.** The client port opened once the keeper had caught up in its own shards. A forwarded call gives up after 0.3 s, and the handshakes and the first poll took longer.

**Fix.** The port also waits until, for every other shard, some keeper has offered it and the link for writes to that keeper is up (`Host::is_ready`). Until then, clients stay with the other keepers.

**Test.** `TestRestartingADistantKeeperOfNoShardFailsNoPut` failed with `no leader` before the fix.

**Cost.** The port opens a few round trips later. If no keeper of some shard is in reach, it opens after three seconds, as it does for a keeper that cannot catch up.
