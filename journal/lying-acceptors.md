# An acceptor that lies

Outside checks showed that one lying acceptor could empty keepers, destroy a shard and stop the log.
Our own checks had missed all of it, because their only hostile acceptor forged share bytes and told
the truth about its votes. [signed-statements](signed-statements.md) has the cure. This is about
the adversary that tests it.

## One liar for three drivers

`crates/testing/liar` stands between the keepers and an honest acceptor. It knows 34 lies, keeps what it and
its accomplice were sent in any shard, and has no key. The simulator, the fuzzer and
`blindlog-liar`, which takes the place of one acceptor's process, all use it. The product links none
of it: a hook in the acceptor's server would have been less code, but would have shipped.

Each known attack needs different lies at different steps of an election. So a *plot* is a list of
acts, each of which lasts until a campaign, a fetch or so many proposals. Random plots are drawn in the
same form. In two more the network helps: a schism in which the liars serve both leaders, and an
ambush that cuts a leader off as it commits on three honest votes and two false ones.

## The five attacks, before the cure

| lie | simulator | real processes, at 391c1fb |
|---|---|---|
| A trim point at the log's end | A keeper erased 1,486 slots, none of them trimmed | All three keepers emptied their stores, and a read got no answer in 90 s |
| A high trim point, while a trim is in flight | An acceptor erased up to 423, with 413 committed | Up to 349, with 222 committed |
| A false predecessor at the top ballot | A committed slot was replaced | One revision was given to two acknowledged writes |
| Empty shares, while an accomplice holds up recovery | 2.0 GB in 1.5 s | A keeper passed the test's limit of 512 MiB within 5 s |
| Outbidding every leader | No leader in 42 s; the same with false probes | No write in 90 s |

The tests are `crates/testing/sim/src/story/liars.rs` and `verify/scenarios/liars_test.go`. They stop at the
first harm, so they show less than the outside checks did: neither the empty answers nor the shard
that `recover` cannot salvage.

Three of them passed at first, for the wrong reasons:

- Deposing leaders at random seldom met a trim in flight, and later cleaning hid the damage. The
  story now waits for that batch, and both tests compare what was erased with what was committed.
  The simulator's oracle rebuilds the batches from their shares to find out.
- On loopback the five honest promises came before the liars'. The tests now use the WAN's delays,
  with the liars at the nearest provider.
- False probes did nothing until they came so densely that one fell between any two honest answers.

## What the liars found after the cure

- **One liar could still stall a failover.** With the standbys down and the leader killed under load,
  a slot lay on two acceptors and no keeper had a copy. The liar's forged promise was rejected, so it
  counted as silent, and two more denials were doubted besides: 2 + 1 + 2 = 5. A forged signature shows
  where a place in the budget has gone, so recovery now treats its sender as declared lost. A liar
  that just stays silent still causes this stall, until the leader returns or `declare-lost` is run.
  No promise covers that: three keepers and an acceptor are out at once. [The threat model](../docs/threat-model.md#what-two-lying-acceptors-can-still-do) says so.
  *Since [the `secured` watermark](stranded-slot.md#what-still-stalls), the wait needs a slot that was secured and has no copy in reach.*
  The simulator had missed it, because its operator runs that command whenever a keeper has lost its disk.
- Porting the fuzzer found that the rewrite had dropped four checks, on numbers that only a faulty
  keeper could send. A story found that reads waited out their timeout with three acceptors down.
- **Two liars can take a keeper to 770 MiB** with replies of 127 MiB, the most that a frame holds.
  That is bounded, at four waiting replies from each acceptor in each shard, but it is far more than
  honest ones need. Writes kept their median of 31 ms. Under a flood of small replies it rose to 49 ms.
- Two liars that claim to be low on space get puts refused as `database space exceeded` while a third
  acceptor is away. They could stop those writes anyway, so the oracle allows it, but not as service.

No seed lost a write or gave a wrong answer. Every failed seed was a fault of the checks: a vote
that a liar had sent before the term's first proposal was not counted, a liar that should have been
named had never acknowledged anything, and the operator stayed away after a keeper's seat had moved,
or while it held mended rot against an acceptor. One honest seat was named after it had moved five
times in one term, because the simulator did not tell keepers of a move as their server does.

A mutant that survived showed a worse fault of the checks. The operator also came whenever a keeper
was down for good, and so ended the very stalls that a second keeper's copy must prevent. Now it
comes only after a keeper has lost its disk or its seat.

One stall was found by reading, and 10,000 seeds that knew the lie still missed it: two liars repeat
an old round, to keep the farthest honest acceptor from counting. Scripts cover it.

## The runs

| check | result |
|---|---|
| `sim --liars`, at 2c41dde | Seeds 0 to 484,499 clean, about 20 ms each. The run was then stopped, short of the million. It had the lenient operator. |
| [At d2a2178](two-million-seeds.md) | 1,000,000 seeds clean with liars, and as many with liars and moves |
| With the strict operator | 20,000 seeds clean with liars, 10,000 without |
| The same with `--seating moving` | 2,400 of each. One failed, as told above, and the 2,400 with liars were clean after that fix. |
| `go run ./campaign -only '^liars' -soak 100`, at 45eae81 | 11 rounds, 165 faults, 158,548 requests, none failed. Writes resumed within 1.2 s. |
| `fuzz/run 420 conversation` | 7,329 conversations, nothing found. At 17 a second, and four steps at most so far, it is shallow. |

All of it ran on one overloaded 32-core VM. A seed signs with a 64-bit hash, so only the real
processes meet the real signatures.

## Names that outlast a restart

A keeper forgot whom it had caught when it restarted, and `status` counted the liar as a spare again. Each keeper now writes the names to a small
file (`keeper-server/liars.rs`), by generation, so a replacement starts clean. We chose that over a row in the log: a liar may be caught while
there is no leader, or by a standby, and nothing but `status` depends on the name. The price is that it goes with that keeper's disk.
`TestALiarStaysNamedUntilItIsReplaced` covers it.
