# A distant client was asked to reconnect every few seconds

**How it showed.** A stock client with 850 ms of round trip made eight puts, one after another. It had to open four more connections, and took 12 s where 7 would do. No call failed.

**Who found it.** A reader of the code. The author of the fix then saw it on real processes.

**Cause.** A connection counted as stalled if a ping took 750 ms, and was sent GOAWAY. The next one was just as far away.

**Fix.** A ping must also take half as long again as the connection's best round trip (`etcd-api/keepalive.rs`). The TLS handshake gives the first measure, and each ping may lower it.

**Test.** `TestADistantClientKeepsItsConnection`.

**Cost.** If a connection's handshake took over 500 ms and no ping has been quicker, its stall is noticed later: after 4.5 s at most.

## A suspicion that did not hold

The lease of `declare-lost` was thought to run out on slow links. With one shard, and the administrator 150 or 220 ms away, it was renewed for all 12 s of a trial.
At 400 ms no node answers within the second that the command allows, so it declares nothing, and reports the keepers as down. We did not try several shards, which it tells one after another.
