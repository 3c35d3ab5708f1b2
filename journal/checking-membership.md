# An independent check of membership

Someone who wrote none of it reviewed the changed tests, and wrote new ones in
`verify/scenarios/combined_test.go`.

## What it found

**Without `partition_depth`, a shard that has no quorum can hold up another.** A keeper remembers only
in memory which prefixes it has marked. After a restart its first put under `a/b/` waits for the shard
of `a/`, however old `a/b/` is. Those puts are refused with "no leader", and nothing is lost. It is older than the new
membership. With a depth the same test passed.

The proof that was forgotten lies in the put's own shard: a key that starts with `a/`, in any shard but
that of `a/`, can only have been written after the mark. So when a mark fails or takes 200 ms, the keeper
now asks the put's shard for such a key, and `TestWithoutADepthARestartedKeeperNeedsNoOtherShard` passes.
Saving the marks on the keeper's disk would not have helped a keeper that is rebuilt, or has never had
that put. A shard's very first key under a prefix still needs the prefix's shard.

**That much cannot be mended while a partition runs to the last `/`.** Let `a/` be in one shard and `a/b/` in another, with
a cut between them. A put of `a/b/c` arrives on one side, and after its answer a range over `a/` on the other. That side sees the
same whether or not the put was made. So either the put waits for the shard of `a/`, or every range waits for every other shard,
or the range may miss a key in silence. The first holds up the least. A majority of shards could hold the marks, but each range
would then need that majority. With a depth, as `init` writes, no request needs a second shard.

## What was run

On 8-core VMs, some shared with a simulator's soak. Every request and answer was recorded, and held to
[the promises](../verify/PROMISES.md). No answer was wrong, no acknowledged write was lost, and no record could be read on an acceptor.

| commit | run | faults | requests | failed |
|---|---|---|---|---|
| 122147e | `pairs`, `leader-and-two`, `zones`, `beyond-budget`, `soak` | 423 | 463,335 | 0 of 20 rounds |
| 122147e | `liars`, `liars-soak` | 132 | 124,052 | 0 of 10 |
| 122147e | `steps`, each cell once | 69 | 249,795 | 0 of 6 |
| 122147e | four shards: `soak`, `liars-soak`, `ghosts`, `power-cuts` | 95 | 208,499 | **1 of 6** |
| 122147e | the new scenarios, and others of membership and slow machines | | 327,507 | 0 of 65 trials |
| bdb490b | four shards: `nesting`, `ranges`, `stuck-shard`; four scenarios of shards | | 305,386 | 0 of 9 |
| d2a2178 | `liars`, `liars-soak` | 93 | 86,327 | 0 of 8 |
| d2a2178 | the new scenarios but two, and others of membership and slow leaders | | 149,926 | 0 of 26 trials |

Held to its 3 s, a slow leader was replaced after 1.5 to 2.3 s in the six kinds of slowness, at both 122147e and d2a2178.

**The failed round** was `-seed 1519 -soak 15 -shards 4 -only '^ghosts/1$'`, at a load average of 70. After ten machines had been cut
off for up to 142 s, eight nodes stayed `down` in `status` for 90 s. Its history was correct. The cause we found was in the harness.
Its relays stopped accepting for good after any error, and calls pile up behind a cut. Alone, at twice the speed, the round
peaks at 10,000 to 12,000 descriptors, of 20,000 allowed, and the failed one shared them with two other clusters. The keepers that seemed
down logged no election. Since 95c4346 a relay waits and says so.

Later we ran that round at 48ba53e under `ulimit -n`, once for each cell. The old relay was made to log its error. In both,
the harness was made to try `status` again if it had no descriptor to start it with, which otherwise ends the round first.

| descriptors | a relay that stops | a relay that waits |
|--:|---|---|
| 6,000 | Passed; never short | Passed; never short |
| 4,500 | **All 20 relays stopped with "too many open files", and their nodes were `down` for 90 s** | Short 1,659 times, and **passed** |
| 3,000 | The harness could not start a command | Short for good during the cuts, so a drain did not end |

So a shortage gives this very failure with the old relay, and not with the new. There it struck eight relays and here all,
and that run kept no record of their errors, so that it was short too remains an inference.

## The changed tests

- The vote oracle was at fault in its four named seeds. With and without the change, each has enough honest votes to make a quorum with the liars.
- Two changes went further than their cause, and were undone. M8 had moved all its rows to `partition_depth`, which hid the fault above.
  The test of a late cancellation had stopped asking for the advice.
- Three changes to the simulator narrow what it claims, with cause: a keeper's file must list an acceptor that it can ask,
  an acceptor that loses its disk five times may be named, and rot in a keeper's log counts as a loss when it next starts.

## Not covered

A killed process keeps its page cache, so these power cuts do not test syncs. Nor was the time to recover from a healed
partition measured, or the secrecy audit, the mutants or the model check run. The simulator's soaks were not repeated.
