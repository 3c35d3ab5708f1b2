# Catching up with a saturated cluster

In two heavy rounds of [the fault campaign](fault-campaign.md), a wiped acceptor was admitted but
still `catching-up` after 90 s. All figures here are single runs on a busy 32-core VM.

## The cause

The suspects were the leader's pacing, the leader's dealing of old shares, one job at a time, and
the acceptor itself. A leader patched to time each state ran soak/62 again at fb5a502. That run
passed, but showed where a lagging acceptor's time goes: its window was full for about 85% of it,
the leader was dealing for about 15%, and pacing never held it up. It took 60 MB/s while clients
made 40 to 50.

So it is limited by its own disk. Clients that never pause drive the log at the pace of the fifth
fastest acceptor, and a node that is no faster than that cannot gain. The failed rounds shared one
disk with many clusters, which probably took the remaining edge away.

To see it without luck, `TestWipedNodeCatchesUpWithASaturatedCluster` caps every link at 6 MiB/s.
At fb5a502, starting 40 MiB behind, neither an acceptor nor a standby was back after 90 s. The
acceptor's window was full 94 to 99% of the time.

## Is `catching-up` the wrong word?

Such an acceptor is admitted, and its votes count. Calling it `voting` would have passed the rounds.
But it has no vote on any recent slot: lose two others, and writes wait until it has caught up. An
operator who reads "2 to spare" before maintenance must not be told that. The word stays.

## What to slow, and how far

Priority for catch-up cannot help a node whose own disk is the limit. Clients must be slowed. But
any acceptor can pretend to lag, so these were ruled out on paper:

- **Committing only with the laggard's vote**: one node would set the pace, without limit.
- **A fixed delay on each write**: harmless, but it slows only clients that wait for their answers.
- **Pausing until all is committed**: the leader's own disk has 256 MiB of queue to work on meanwhile.

The `Brake` (`keeper/term/brake`) caps the leader's bytes at half of what it just did. It decides
every 3.5 s, and applies only if writes take over twice as long as the term's quickest commit, and
some node goes at 0.5 to 1.33 times the pace of the log. It stays on while that node gains, for 28 s
at most, and then rests half as long. Each failure doubles the rest, up to two minutes.

| commit | change | acceptor back in | standby | what went wrong |
|---|---|--:|--:|---|
| f28d39b | a pause after each run (40 MiB behind) | 26 s | 37 s | Clients moved in one convoy: 5 slots a second instead of 400. |
| d2978f0 | runs keep their size (24 MiB, as below) | 40 s | 85 s | It let go six times in seven. |
| 101d5fc | bytes, and a valve | 26 s | over 50 s | The acceptor lost its session for 6 s, and the standby gained little. |
| 32dd027 | messages of 1 MiB | 17 s | 22 s | Nothing: one application of 14 s. |

Three guesses were wrong:

- **That a growing queue means clients who will not slow down**, so that the brake should let go.
  Real clients give up and send again, and five of those six releases came from that. Now the brake
  stays on, and only lets through what exceeds twice the usual number of writes.
- **That lag can be judged in slots.** Their size follows the load, so a node that gained in bytes
  was judged hopeless. Standbys now report bytes, and the leader counts those that acceptors acknowledge.
- **That the brake was the whole fix.** A peer that acknowledges nothing for a second is given up
  on, and all that is in flight is sent again. Old slots left in messages of 4 MiB, which took most
  of that second on these links.

## What a bad node can cost

In a model cluster (`cargo test --release -p keeper brake`), a node that exploits the brake for ever
takes a third of a saturated cluster's throughput, and one that wastes it under 3%. A cluster with
headroom is not slowed. One that only looks saturated, such as after two near acceptors fail, can
see about three times its usual latency for 3.5 s at a time; the leader refuses nothing for that,
though the client port may, if latency passes 100 ms.

Not measured: the brake at 40,000 writes a second. A node at under half the pace of the log is still
left behind, and `status` goes on saying so.
