# After a partition or a cap

An independent check healed a 30 s partition of site-a, and lifted a 50 Mbit/s cap on the leader. Some requests
still timed out 16 s later, and it found no cause. The promise is the usual latency within 2 s.

All figures are from ten VMs with the `larkspur` round trips and [`verify/machines`](../docs/separate-machines.md), at 4,500
requests a second unless they say otherwise. Keepers had 4 cores and acceptors 2. The VMs used BBR and packets of up to 60 KB,
through tunnels that take their CPU, and their speed varies. At 391c1fb the partition took 3.5 s to wear off, and the cap 14 s.

## The causes

| cause | how we knew | change |
|---|---|---|
| **A client's own TCP had backed off.** The capped link lost the same packet again and again. | `ss -ti` on the client, 2 s after the cap was lifted: `rto` of 8 to 16 s, with 2 MB unsent, on most connections shown. | The keeper pings, and sends GOAWAY after 750 ms without an answer (`etcd-api/keepalive.rs`). Open calls go on. |
| **So had ours,** and a lost SYN waited a second. | Links came back 0.2 to 1 s after the heal, one by one. | A link is given up after 1.5 s, not 3, and dialled again every 250 ms (`net/hedge.rs`). TCP's pause is capped at 1 s where the kernel allows. |
| **Writes were dropped.** The leader's heartbeats come over its link to us, and we sent writes before ours to it was up. | By reading; then `TestWritesWaitForTheLinkToTheLeader`. | Writes wait for that link. Those on a link that breaks time out after 700 ms, not 5 s. |
| **Reads waited for a store that was far behind,** and were then refused. A standby took up to a second to notice. | Reads failed for 3 s after the heal, at 8,000 requests/s. | A standby that is 100 ms behind forwards its reads, including those that wait. Small ones need none of a connection's 16 lanes. |
| **Catching up took the leader's links and cores.** Three nodes got the live load plus 200 MiB/s each. | At 8,000 requests/s the median write took 85 ms instead of 28, until they had caught up. | The extra rate falls when any keeper's writes meet a queue (`keeper/pace.rs`), to no less than half the live load. |
| **The capped leader stayed.** When it heard no standby for 350 ms, it took all to have failed their link test, and paused before the next. | Both standbys had logged a pass. It stayed for 5 and for 19 s. | The test stays open while a standby's heartbeats are missing. |

## What we tried and guessed

- **Closing a stalled connection** would also end the calls and watches of a client that had only paused. GOAWAY costs that client one handshake.
- **At first only silence counted as a stall.** Then some connections seemed to go on at a trickle, with 8 s of calls queued. Now a late answer to a ping is enough.
- **A fixed, lower rate of catching up** would slow every rebuild of an idle cluster. The signal is the quickest write of each 100 ms, against the quickest of the last minute.
- **Our first version lost news of a link** that came while the store was being emptied, and that keeper never sent a write again. A new scenario caught it.
- **Our first scenario for reads passed at 391c1fb.** Go's client asks again when a read is refused. It now uses a bare call.
- **Our first rule for "usual" failed a cluster with no fault.** In 3 of 116 half seconds, some pause doubled the p99. A doubled p99 now counts if it is there a second later too,
  and a fivefold one at once. We changed that twice, after runs that it had failed; 391c1fb misses the final rule as well.

## The capped keeper, a second time

With those changes, the capped keeper's own clients still waited for 3.5 to 6.5 s in three runs of four, and its replacement took 3.8 and
3.9 s in two. We sampled `ss -ti` on the client every 0.4 s. Those clients alone send more than the cap allows, so loss is heavy whatever the keeper does.

| cause | how we knew | change |
|---|---|---|
| **Our GOAWAY sent clients to reconnect over the overloaded link.** All of a client's calls wait for its SYN. | A socket in `SYN-SENT` with an `rto` of 8 s, still there 4 s after the cap was lifted. | While the keeper's own pings show congestion, and for 500 ms more (now 250), GOAWAY waits. |
| **A client that cannot write stops reading,** and never sees GOAWAY. | Unread bytes on a socket with 1.7 MB unsent. Go's client stops at 100 queued frames. | A connection that stalled during a second or more of our congestion, and is still stalled after it, is reset. |
| **Outcomes were lost with the leader's link to us.** Their writes held every place in the throttle for 5 s. | Inferred: refusals went on at the usual latency, and ended 5 s after the last writes were admitted. | The leader says when that link is new, and they time out after 700 ms. |
| **The order to take over was lost.** | Both standbys had passed at 1.1 s. The leader gave way at 1.9 s, and nobody campaigned until 3.9 s. | A standby that has passed applies the leader's rule itself after 400 ms. |

Two versions fell short. The first went by a smoothed delay over 200 ms, which dipped during the cap and let clients go too early: 2.5 and 10 s.
The second trusted one late answer to a ping, though the connection had stalled again: 3.5 and 7.5 s. The two longer figures were a raised median at all three keepers.

There are two prices. A client that knows all the keepers is no longer sent away from a congested one, so it needs its own keepalive for that; we did not
measure this. And congestion is judged against the quickest round trips since the keeper started, so if three acceptors move 100 ms further away for good, GOAWAY waits until a restart.

## What is left

*Superseded: the first item was mended in [lossy-links](lossy-links.md), and [the-backlog-of-a-cut](bugs/the-backlog-of-a-cut.md#what-is-left) says what is left today.*

[The results](faults-on-machines.md) keep the promise after a 30 s partition and a capped disk. These miss it:

- **The capped keeper's own clients** waited for 3, 9.5 and 11 s in three runs of six, a capped leader once stayed for 6.5 s, and one that lost 10% of its
  packets was not replaced. [Those have their own entry](lossy-links.md), with their causes, and with what they still miss.
- **Near saturation, catching up still shows.** With `blindlog bench` at 8,000 requests/s, nothing failed from the third second after the heal (the sixth at 391c1fb), but the median
  write took 42 to 52 ms instead of 29 for 11 s. The leader sends each lagging standby its own copy; chaining them would halve that.
- **After two short partitions of four** the median was over the limit at some time 3 to 9.5 s later, though nothing failed. It was 39 to 48 ms, and in the run that we looked at closely every node had caught up by then. We cannot tell that from the VMs' own swings.
- **A client that was itself cut off,** and has no keepalive, waited 23 s after a 30 s partition. GOAWAY reached its kernel within a second, but Go's client
  was not reading, since it could not write. Only a reset would wake it, and we send one only if our own link was at fault too.
