# Leads on the clients' side

Independent checks ended their reports with leads that they had no time for. These are the ones on leases, locks, watches, ids, rights, TLS and the gateway, and some older limits.

| lead | outcome |
|---|---|
| One shard's Compact meets the cache of `etcd grpc-proxy` | Reproduced, and [fixed](bugs/shards-behind-grpc-proxy.md). |
| A client with only `put` makes a lock permanent | Reproduced, and [fixed](bugs/a-put-that-ended-a-lease.md). |
| Status without a leader gives revision 0 | Reproduced, and [fixed](bugs/status-with-revision-zero.md). |
| Status at a keeper that lacks shard 0 gives another's revision | [Fixed](bugs/status-of-another-shard.md) before. |
| The Node example retries past its caller's deadline | Reproduced, and [fixed](bugs/the-node-example-outlived-its-deadline.md). |
| A waiter whose keeper dies keeps its key | Reproduced, and no wrong answer: its connection breaks, so the outcome is unknown. Sent again, the Lock got the same place, and Unlock left no key. No keeper can tell that key from one whose answer has arrived. |
| Beside 0.2.0, two ids did not get their first answer | It is [0.2.0's bug](bugs/lease-not-found-was-not-kept.md). In a mixed cluster, `lease not found` was lost exactly when the first try went to a keeper of 0.2.0, whichever release led or took the second. |
| HTTP/1 over TLS 1.2 is cut after 2^24 records | True by reading, and [fixed](bugs/json-on-an-old-key.md). |
| Clients of an expired authority are admitted | True by reading, and not run. As in RFC 5280, a trusted authority's dates do not count. No promise says otherwise, and `cert list` warns of its end. |
| A keeper whose clock is two days behind refuses new certificates, and is ready | True by reading, and not run again. Certificates begin a day early. It is a refusal, which ends when the clock is set or has caught up. |
| Behind a proxy that replaces the user agent, Node resends a write | It is [L3](bugs/writes-that-node-sends-again.md), which is open. |
| An entry of unknown outcome, or a waiter in an outage, leaves its key | [Fixed](bugs/a-failed-lock-was-held.md) before. |
| 3,000 waiters keep a core busy, and some that fail leave their keys | The keys are fixed, as above. The cost was not measured again. |
| Unlock ignores its request id | [Fixed](bugs/unlock-applied-twice.md) before. |
| A Proclaim without a lease makes a leader permanent | [Fixed](bugs/a-proclaim-without-its-lease.md) before. |
| The lock `nightly-export` with `partition_depth = 2` | Run: it is refused as spanning partitions, and leaves no key. `locks/nightly-export` works. |
| Leases age while renewals wait for cleaning | [Fixed](bugs/leases-aged-during-cleaning.md) before. |
| A Revoke deletes keys beyond its rights, or unrecorded | Fixed before: [the one](bugs/a-revoke-beyond-its-rights.md), [the other](bugs/a-revoke-without-a-trace.md). |
| A lease's command repeats `Unfinished` without a bound | By reading, it is no hang: that answer means that the leader has got further. |
| `lease not found` is not kept outside shard 0 | [Fixed](bugs/lease-not-found-was-not-kept.md) before. |
| ALREADY_EXISTS for a key that is put and deleted in one revision | [Fixed](bugs/an-answer-with-a-key-changed-twice.md) before. |
| The proxy drops request ids | [Fixed](bugs/ids-behind-grpc-proxy.md) before, as far as it can be. |
| Any client can watch as a backup does | [Fixed](bugs/any-client-watched-as-a-backup.md) before. |
| The gateway refuses JSON that etcd takes | [Fixed](bugs/json-that-etcd-takes.md) before. |
| The Python example needs its first keeper | [Fixed](bugs/the-python-example-needed-its-first-keeper.md) before. |
| The recipe for an index loses entries | [Fixed](bugs/an-index-that-lost-entries.md) before. |
| K117: a very large delete takes several revisions | It breaks no promise: L6, W1 and W7 name it, and L23 states the reads. |
| K118: an id is reused in another shard; lease calls ignore ids | L14 names the first, and no write is doubled by it. The second was [fixed](bugs/lease-calls-ignored-request-ids.md) before. |
| K119: shards have moments of their own | It breaks no promise: E11 and L22 name it. A Compact without a shard concerns shard 0, as the manual says. |
| K128: one client can use up room or time | It breaks no promise, within the [stated bounds](../docs/threat-model/bounds.md). They were not measured again. |
| K130: a confirmed response outlives a revocation | It breaks no promise: S7 names it. |
| K145: leases and the configuration need shard 0 | It breaks no promise: H3 names it. |
| K146: `aetcd` waits for ever on a watch that it had queued | The library does not fail it when its call ends, and no answer can reach it then. The manual asks for a timeout. It was not run again. |
| K156: a failover leaves some writes in doubt | A14 names long replies. Forwarded writes were reproduced, break it, and [are open](bugs/forwarded-writes-in-doubt.md). |
| K169: metadata of over 64 KiB gets a bare 431 | L9 names it. The `h2` crate sends that before the keeper sees the call, and has no hook for it. A higher limit only moves it. |
| K170: some of etcd's own tests fail; a watch from a negative revision | Hash and `check datascale` are named in E2. That watch was run: it gets all events from the first revision, and skips none. etcd's tests were not run again. |
| CL13: a long election cancels a watch if history is very short | It breaks no promise: W2 holds while history lasts, and the error is true. |
| W2 and W6 | Weighed again, and no new way was found. Each has its proof: [W2](bugs/resumed-at-a-compacted-delete.md), [W6](bugs/created-below-a-write.md#why-both-cannot-hold). |
| What is left of K155 | A15 names it. A write whose leader is silent has no outcome to tell, and the process must [end in five seconds](bugs/a-stop-that-looked-like-an-overload.md#what-is-still-open). |
| JSON ignores `Grpc-Timeout` | Reproduced, and [fixed](bugs/json-ignored-its-timeout.md). |
| The Java example loses leases of 15 s at a frozen keeper | [Fixed](bugs/java-renewals-at-a-frozen-keeper.md). |
| The proxy's cache gives erased records to `serializable` reads | True by reading: it asks no keeper, and only a write through it drops an answer. No keeper can reach that cache, so the manual lists it among what is not erased. It was not run. |
| A watch through the proxy fails with `no leader` in an outage | By reading, that is the proxy's own read, by which it checks a new watch's rights. The client is told. It was not run. |
| A Revoke at another keeper times out in a failover | True by reading, and [open](bugs/forwarded-writes-in-doubt.md#a-revoke). It was not run. |

## From the last checks of these fixes

| lead | outcome |
|---|---|
| A JSON watch that always has events ready outlives its `Grpc-Timeout` | Reproduced in a test of the gateway, and [fixed](bugs/json-ignored-its-timeout.md#a-busy-stream-still-outlived-it). |
| In the Node example, `keepaliveOnce` retries a failed grant's stored error | Reproduced, and [fixed](bugs/node-renewals-that-missed-their-tries.md). |
| There, leases from `namespace()` miss the retry | Reproduced, and [fixed](bugs/node-renewals-that-missed-their-tries.md). |
| A leased key outlives a Revoke that was cut short before `upgrade` | Reproduced. Such a Revoke goes in 0.2.0's way, which stores no task for the leaders. The keys stayed past the upgrade, and all went when their TTL was up, as E11 allows. The manual now says so. |
| A Lock at a keeper that missed the upgrade goes without claims | True by reading. [No wrong answer showed](bugs/a-keeper-that-missed-the-upgrade.md) in 100 Locks with repeats and rivals. |
