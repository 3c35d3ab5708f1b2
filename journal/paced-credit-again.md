# Paced credit again, and the targets for the slowest requests

[Paced credit](past-saturation.md) had been taken back for a failure whose cause [lay elsewhere](after-a-cap.md). a3976d89 restores it, with its story and two mutants. The question was whether it makes any test less steady.

## What it gains by itself

`scripts/worst-seconds --dir /dev/shm` on a quiet 32-core VM, the two builds in turn, three times.

| | 7187d96c | a3976d89 |
|---|---|---|
| The steady peak: p99 of the worst second, ms | 107; 51; 60 | 54; 63; 58 |
| From idle to 60,000 writes a second | 403; 274; 208 | 170; 161; 208 |
| The leader stalls for 0.5 s | 1,458, with 13,119 refused; 946; 799 | 700; 705; 692 |
| 120,000 offered: thousands saved a second | 40; 55; 54 | 58; 57; 63 |
| A modest client beside that: median, ms | 226; 187; 176 | 106; 98; 103 |
| Its refusals, of 1,500 | 35; 0; 17 | 0; 0; 0 |
| A killed leader stops writes for, ms | 252; 285; 286 | 249; 290; 239 |

So the 0.34 s of a killed leader was that earlier VM's. Both builds meet 0.3 s on this one, and nothing was changed for it.

## The tests' margins

Both builds ran at the same time on eight cores of a crowded VM, which was slow enough to fail tests that usually pass.

| | 7187d96c | a3976d89 |
|---|--:|--:|
| `TestABriefCapFailsNoPutOfAnImport`, with its cap of 1.5 s: runs that failed | 0 of 8 | 0 of 9 |
| A copy with a cap of 2.5 s | 2 of 6 | 0 of 6 |
| And of 3.5 s | 3 of 6 | 0 of 6 |
| `TestRefusalsOnASlowLinkEndWithTheirCause`, two on two cores, beside a saturated disk | 16 of 20 | 8 of 20 |
| The same, five clusters on two cores | 1 of 6 | 4 of 6 |
| `TestAnOverloadOfTheSlowestDisksSavesMostOfWhatItCould` | 2 of 3 | 3 of 5 |
| `TestAnOverloadedSlowLinkStillSavesWrites` ([SL9](bugs/an-overload-without-cpu.md)) | 6 of 6 | 7 of 7 |

The brief cap's margin was thin because the leader's own clients took the link, and puts at standbys had used 1.2 s of their 5 before the cap began. The leader's credit now follows its link, and the import bears a cap that is 2 s longer.

The two rows of the refusals disagree. With its two cores to itself that test passed, and its last refusal came at 5.6 s, where 10 are allowed. It now logs that time.
**The last two tests are fragile with either build.** With all ten disks slow, 63 to 78% were saved on this VM, where 70 are demanded. [A later trace](bugs/small-runs-on-slow-disks.md) found where the rest goes.

With a3976d89 the tests of `keeper` and `sim` passed, as did `verify/failover`, 19 ordinary scenarios about load, and 25 of the 26 tests of `overload.toml` that are about writes. PC5's test passed its one run, and keeps its mark.
The two mutants still apply, but were not run again.

## The targets

Three runs on each of three 32-core VMs, in memory, with the `larkspur` delays. No answer was wrong.

| VM | commands | |
|---|---|---|
| A | As above | |
| B | `scripts/worst-seconds --elsewhere --control`; `scripts/degraded --records 50000 --seconds 3` | Slower. In its second run the host withheld 0.8 cores. |
| C | `scripts/degraded` again; `verify/capped` with `-mbit 200 -loads 0.9,2,10`, and with `-others 10000 -mbit 1 -loads 25` | In its third run the host withheld 1.4 cores. |

`degraded` offers no reads. Times are in ms.

| target | figure | verdict |
|---|---|---|
| 1. A jump to 1.5 times the peak: none refused, p99 50 | None refused. A: 170; 161; 208. B: 319; 283; 293 | **Missed, at a measured limit.** Held steady, that load is over B's capacity: 39, 57 and 55 thousand of 60 are saved, and nodes and generator take 25 to 27 cores. But a jump to the peak itself has 100 to 145, with no limit shown. |
| 1. A stall of 0.5 s: none refused | None, for the leader (A) and keeper-b1 (B) | Met. An acceptor was not stalled. |
| 2. Overloaded links: 90% of the best rate | Twice: 974; 893; 917 a second. Ten times: 1,000; 890; 950 | Met. One such link carries 872. |
| 2. CPU, twice | A: 58; 57; 63 thousand. B: 39; 45; 53 | Met on A, whose best seconds had 61, 59 and 67. **Missed** on B in two runs. The generator cannot offer ten times. |
| 2. Disks of 1 MB/s, in the tests on the crowded VM | Keepers' or acceptors': 82 to 94%. All ten: 66 to 76% | Mostly **missed**, with no limit shown |
| 2. A modest client keeps its usual latency | Median 98 to 113. In one run of six, 26 of 1,500 were refused. | **Missed, and not for the machine:** a second cluster on the same cores had 33. |
| 3. A killed leader: 300 | A: 249; 290; 239. B: 275; 370; 283 | Met in five of six |
| 3. A frozen one: 1,000 | A: 806; 743; 799. B: 757; 793; 728 | Met. One that is cut off was not timed. |
| 3. p99 50, about 2 s later | A: 44 to 49 after a kill, and 43 to 64 after a freeze. B: 49 to 502, and 342 to 537 | Mostly met on A. **Missed** on B, where the whole backlog is kept: 0.8 s of it, at 55 thousand a second against 40, takes 2.1 s. |
| 3. Clients at other keepers see no failure | None in five runs (B). After one freeze, 60,859 were refused. | **Missed** once, in the run in which B's overload saved only 39 thousand |
| 3. The examples' clients see none | `verify/retries` checks it | Not timed at the peak |
| 4. One frozen standby or acceptor: p99 60, median up 12 | p99 46 to 53; the median rises by 1 at most | Met |
| 4. keeper-b1 dead | p99 46; 69; 43. Median 33; 54; 33 | Met in two of three. The other is not explained. |
| 4. keeper-b1 starved | p99 46 to 49 in five runs of nine; then 92, 133, 212, and one with 38,908 refused | **Missed** in four, three of them while the host was busy. 7187d96c missed four of six, with up to 778. |
| 4. The leader starved | 10 to 13 thousand of 40 saved | **Missed by design:** a leader that is short of CPU keeps the lead. |
| 4. A site dead: p99 75 | site-b: 63; 65; 65. site-a: 74; 71; 74 | Met |
| 4. provider-a dead | C: 61; 61; 560. B, just after site-b's restart: 101; 97; 96 | Met in two of six, with no limit shown |
| 5. A wiped keeper catches up, and p99 rises by a fifth | In 3.3 to 4.5 s, with 100,000 records. Worst second: 112; 141; 63, against 73; 55; 65 (B) | It catches up. The fifth is **not shown**: p99 varies by more without a fault. |
| 6. A keeper behind 1 Mbit/s answers within 5 s, and slows nobody | Three in four are refused, and the rest time out after 5.03 s. The others' p99 at 10,000 writes a second: 47; 44; 46, against 36; 34; 38 | It answers in time, but saves almost nothing. The others lose 10 ms, with no limit shown. |

**A wrong guess.** We had put part of the modest client's wait down to the shared cores. The second cluster shows that they cost 2 ms. So the other 70 are in the cluster's own queues:
the window aims at 50 ms over the quickest commit, and credit at 15 more. Only shorter aims would help, and [those took a wait for a core for a queue](past-saturation.md#what-was-tried).
