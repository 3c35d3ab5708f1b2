# The final checks

## What the full check found

`./check` at d5ae0616 took 32 minutes, and five tests failed. There was no time to run all of it again after these changes.
The five then passed, as did all isolated scenarios, the lints, and the tests of `sim`, `keeper`, `values` and `segments`.
So did the campaign's `stuck-shard/0`, on its third run: 76,530 requests, 36 of them with an unknown outcome, which we did not look into.

| test | cause | what was done |
|---|---|---|
| `TestABriefCapFailsNoPutOfAnImport` | With [paced credit](past-saturation.md), puts ran out of time at their keeper in five runs of twelve. We did not find the cause [until later](after-a-cap.md). Without it, two runs of twelve still failed beside other suites, so pacing is at most a part of it. | The design was taken back, with its two stories and three mutants. It had kept overloaded links at their rate, and is worth another try. |
| `TestKeepersWithSlowReadsKeepToTheirDiskBound` | A keeper held 274 MB of 250. By reading, [surplus spare files that wait](whole-files.md) did it. | Those changes were taken back. They were also suspects for a worse p99 on one disk. |
| `TestAPythonWatchThatCannotGoOnEndsItsCall` | Refusing a negative start revision, as etcd 3.7 does, ended the whole call. | Taken back, with its assertion. |
| `inspect_accounts_for_every_byte...` | A label can hold a number of over 64 bits, and `inspect` then panicked. | Fixed. |
| Seed 10, with moves and ids | A write was applied twice. It was tried again after 21 s, and the simulator keeps ids for 12. | See below. |

A forgotten id is refused as too old, unless it looks new by the leader's clock. Without that exception one client with a fast clock could shut out all others, and the manual states the limit.
The simulator's clocks drift by 30%, and its oracle knew no such limit. It now allows a second effect only if the id's whole time has passed, and the leader's clock shows it as new.
**An independent reading found that looser than the promise.** It should count from the last application, and for the try that was executed. [The system was then fixed](request-ids-and-clocks.md), and the oracle is strict again.

The first two regressions got in because their authors ran only the tests that seemed near. A crowded machine cannot run the timed ones, so those ran first when no time was left to repair a design.

## What CI found

CI then refused 357269ab for three other tests. It keeps only the ends of its output, so two of the causes are the likeliest ones, not proven ones.

| test | how often | cause |
|---|---|---|
| The secrecy audit | 1.6% of runs | The test. It planted a fragment that ended in 1, which one real fragment in 256 does. |
| `TestAfterBothSitesAreLostEveryRequestIsAnsweredBeforeTheRefill` | About 2% | [The test](tests-that-failed-now-and-then.md). It never ran `declare-lost`. |
| `TestRefusalsOnASlowLinkEndWithTheirCause` | 2 runs of 39 | [The system](after-a-cap.md). Two rules that it needs had been taken back together with paced credit. |

To look for more, we ran that build's scenarios on 16 cores of a machine with a load average of 100 to 200. All 236 isolated ones passed, as did the ordinary ones and, twice, the other Go packages but `failover`.
So a crowded machine did not bring these failures out, and one green run says little about a test that fails once in fifty. What found the causes was reading the test, and forcing or sampling the state that it feared.

A revert of several commits needs the same care as a change. The one here took away two cures that had nothing to do with the failure.

## Mutants

All 527 of e469c044 were tried, and 517 were caught. Ten survived, mostly because later changes had led their stories elsewhere. Each now has a test that was seen to fail with it:

| mutants | now caught by |
|---|---|
| `lead-with-fewer-values`, `own-wait-is-the-links`, `pad-unasked`, `truncate-in-memory`, `wait-for-a-slot-that-lost` | New tests in their own crates |
| `drain-before-giving-way`, `idle-disk-looks-well` | New stories |
| `inherit-relayed-scores`, `keep-beyond-the-room` | Their stories, made to reach the rule again |
| `repair-before-all-else` | Its story. The rule had moved, so the mutant was rewritten. |

Those added since were seen caught one by one. A mutant now names its test, and that is tried first. The run took 90 minutes with three workers on a crowded machine.

## Seeds and the model

182,000 new seeds passed, from 100,000,000 on: 36,000 at 28b0c55b and the rest at e469c044. Six in ten had liars, two moves and two ids. None had both moves and ids.
With the 112,300 before, the rule of six votes has had its 200,000. **The million was not run.** It takes about 30 core-hours.

4,000 more passed with the new rule for ids, and 47,500 at 7187d96c, from 100,200,000 and 101,000,000 on. Of those last, 26,000 had liars, 13,500 ids and 6,500 moves.
Paced credit [came back after them](paced-credit-again.md).

The model's long searches, at 7187d96c. `paxos` has not changed since. *Seven* stands for `--acceptors 7 --threshold 3 --prepare-quorum 5 --accept-quorum 5`.

| flags | states | result |
|---|--:|---|
| *seven* `--liars 2` | 978,818 | Nothing broken |
| *seven* `--aided --lone-terms 1` | 2,829,542 | Nothing broken |
| `--liars 1 --terms 3` | 1,773,215 | Nothing broken |
| `--liars 1 --lone-terms 2` | 307,018 | Nothing broken |
| `--liars 1 --restarts 1 --aided` | 5,960,537 | Nothing broken |
| `--spares 1 --steps 3 --terms 1 --lone-terms 1` | 171,524 | Nothing broken |
| `--spares 1 --steps 3 --terms 1 --restores 1` | 575,485 | Nothing broken |
| `--restores 1 --terms 1 --repairs 1 --restarts 1 --lone-terms 1` | | **Recovery can wait,** [as at a8e91248](bugs/a-wiped-latecomer.md#the-cost-as-the-model-sees-it). Every other property holds. |
| *seven* `--spares 1 --steps 3 --terms 1 --liars 2` | | Stopped before its end |
| *seven* `--liars 2 --trims 1 --aided` | | Not run. On an earlier build it had not ended after 25 minutes. |

## Too much on one machine

We then ran `./check`, the campaign, the seeds and five builds side by side, at a load average of up to 500. That did bring out [two faults of tests](tests-that-failed-now-and-then.md#a-client-that-never-closed), one of which would have hung CI.
But starved rounds cost more CPU and prove less, so none of the long runs ended. They need a machine to themselves, one after another.

## A full check on a slow VM

**`./check` at b7e00fdd failed four tests.** It had the VM to itself, but that VM was slow: 45 minutes with nothing to build, where d3f333aa had taken 36 on another and passed all four.

`TestAStandbyFullOfDeadValuesKeepsToItsQuota` failed: the standby held 128 MiB of values, where its quota and reserve allow 126.
Its folder still had 65 MiB from before it was killed. In six seconds it had stored the log that overwrites those, and freed almost none. The machine spent a fifth of its time waiting for the disk.
We did not find whether applying or cleaning was behind. It was [fixed later](a-standbys-quota.md), and the test is unchanged.

The other three judge times and rates. To see whether paced credit was the cause, we ran them twice with and twice without it, side by side on eight cores each. They are unfixed and unchanged too.

| test | in the full check | failures at 7187d96c | at b7e00fdd |
|---|---|--:|--:|
| `TestAnOverloadedSlowLinkStillSavesWrites` | At ten times the load it saved 15 writes a second, and needs 109 ([SL9](bugs/an-overload-without-cpu.md)). | 2 of 2 | 2 of 2 |
| `TestAnOverloadOfTheSlowestDisksSavesMostOfWhatItCould` | It saved 69%, and needs 70. Five puts failed when their connection was reset. | 1 of 2 | 1 of 2 |
| `TestSlowLeaderIsReplacedByTheHealthyStandby` | Three cases took 3.04, 3.04 and 4.17 s. | 2 of 2 | 2 of 2 |

So they fail without pacing too. Two runs cannot show whether it makes them more or less likely.

## After CI failed again

CI failed four tests at 0c3252eb, two of them among those above. This time we took each failure to its cause, on cores that nothing else used.

| test | cause | what changed |
|---|---|---|
| The overloaded link | [It starved its own relays](bugs/an-overload-without-cpu.md). | The test |
| The slow leader | [Several waits added up](replacing-a-slow-leader-sooner.md). | The product |
| The slowest disks | [Challenges, and small runs](bugs/small-runs-on-slow-disks.md). | The product, and the staged disk |
| The standby's quota | Nothing made a standby wait there. | The product |
| The lines that `dev` prints | `grep` fails if a file vanishes, even beside a match. The line then said "no acceptor has it". | The product |
| Refusals of bursts | Not reproduced. The relay's long turns, or a stall of the real disk, can each fail it. | The harness |

`./check` at e025f558 passed all six, and all 236 isolated tests. It failed three others: a row in the wrong table of the known issues, and
[two races in the harness](tests-that-failed-now-and-then.md#an-apply-that-moved-every-node). No Rust changed after it. At 85e9ba8f the four stages of Go tests then passed whole, the isolated ones for a second time.

**The whole promise check held at e025f558.** It ran 121 scenarios with seed 30100, ten at a time on 30 cores, in 907 s. Of 123 promises 103 held, none broke, and 20 were not checked.
One of those 20, the latency after healing, could not be judged on so busy a machine.

**Its speed.** 85e9ba8f and a8e91248 ran in turn on a quiet 32-core VM, with `scripts/measure --wan --load 200000`, for 3 s at each rate.
Both did worse than on the VM of [the manual's figures](../docs/performance.md). We did not time these fixes one by one, or against the build before them.

| load | figure | a8e91248 | 85e9ba8f |
|---|---|--:|--:|
| 40,000 a second, in memory | p99, ms | 129; 62; 55 | 49; 48; 45 |
| 50,000 | p99, ms | ∞; 152; 66 | 76; 62; 49 |
| 80,000 | thousands saved | 46; 46; 49 | 52; 59; 63 |
| | p99 of those saved, ms | 189; 165; 206 | 327; 1,122; 1,195 |
| The peak, with acceptors on the disk | p99, ms | 235; 89; 188 | 107; 82; 85 |
| | µs a request | 340; 304; 319 | 350; 344; 340 |

## Not run

On the last build: the campaign, the long searches of the model and the simulator, the ten-minute peak, and the README's commands in a fresh clone.
The whole list of mutants last ran at e469c044. The 17 that came with these fixes apply to the code, but were not run.
