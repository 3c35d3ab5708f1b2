# The final checks of 0.3.0

## What ran

All on one machine of 32 cores, with a load of 50 to 400, so short time limits say little. The last small fixes (UC1, and UD1 to UD3) came after these runs. [What the fixes cost](cost-of-the-fixes-of-0.3.0.md) and [the long runs](long-runs-after-the-fixes.md) have pages of their own.

| check | build | result |
|---|---|---|
| `./promise-check -earlier` with 695f1ae6, seed 1 | 3ce4d0e7 | 121 scenarios, 2,538,949 requests. 102 promises held, 2 broke, and 155 are not checked there. S16 broke once: the trail listed a denied call twice after a crash or power cut, which by reading is [TR4](bugs/reads-that-a-crash-dropped.md). O5 broke by the harness's fault, as below. |
| The same, seed 2 | 8bee0a86 | 121 scenarios, 2,392,831 requests. 103 held, and 1 broke. A11 is [PC5](bugs/the-backlog-of-a-cut.md): after a cap on all keepers, the usual latency took 2.5 and 7 s to return, not 2. |
| Its five `upgrade-*` scenarios, from a8e91248 and from 695f1ae6 | fb0884cd | All ten runs passed. |
| `verify/kubernetes/run`, one shard | 3ce4d0e7 and 8bee0a86 | Passed. |
| The same, four shards | 3ce4d0e7 and 8bee0a86 | The API server and the cacher passed. `TestCompact` failed both times, and two cases of `TestWatch` the first time. Each ran out of a short wait. `TestCompact`'s failure was a bug, [K196](bugs/a-compact-waited-for-a-proxy.md), which the crowd hid: alone there it failed 9 times of 10, and 7 of 10 with 695f1ae6. On a quiet machine it later failed 5 of 5, and passed 5 of 5 with 695f1ae6. |
| The README's `dev`, `put`, `kill` and `get` in a fresh clone | 8bee0a86 | As described. |

The promise check took every earlier release for one that must refuse the folders at once. 0.2.0 may go back until `upgrade`, so the check now takes that step first.
Our first guess was that the step's return is enough. A node may hear of it a moment later, so the check waits until all are in service again.

Two runs of `./check` were stopped early:

- One ran beside other work, at a load of over 800. Three scenarios ran out of their 90 s for cleaning or a rebalance.
- In the other, a transaction that loads `TestAStreamThatIsReadSlowly` timed out, just as all scenarios began beside it. That is the known timeout in an overload of slow disks. Its stage now runs alone, and the test is unchanged.

An independent check read the changes from 0599fb3e to 8a69f070, and found no test loosened. Another tried to break the fixes of UC1 and UD1 to UD3, and found UE1.

## On 9e18e77c, and after it

`./check` passed on 9e18e77c here, and failed in CI, for [K197](bugs/a-takeover-lost-while-starting-over.md). [A search for similar races](tests-under-stalled-disks.md) followed.

| check | build | result |
|---|---|---|
| The rolling upgrade from 695f1ae6, in all four forms | 9e18e77c | Passed. |
| The 128 scripts of the bugs found at 695f1ae6 | 9e18e77c | 123 held. K171's holds with 695f1ae6 as the earlier release. AP8's met `no leader` in its setup, and held when run again. RV3's and RV8's cannot set up, and their copies hold. K118a shows, and is the manual's stated limit. |
| An independent check of the core, against the promises | 9e18e77c | 402,000 answers through 1,068 faults: no lost write or wrong answer. It judged about 70 promises, mostly without their time limits. It found UF1 and UF2. |
| One of the clients, and one of the operator's tools | 9e18e77c | UG1 to UG7, and UH1 to UH8. The fixes of TV2, TW5 and TX4 had gaps or side effects: UH4, UG7, UH6 and UH7. TZ5's held. |
| Two of the fixes of all those, and of K196, K197 and UE1 | aefc32b6 | UI1 to UI3, and UJ1 to UJ4. The fixes had caused UI3 and UJ3. |
| Kubernetes' `TestCompact`, four shards, on a quiet machine | aefc32b6 | 10 of 10 passed, as with 695f1ae6. |
| `./check`, beside other work | f9c9561e | One test failed, for [K199](bugs/a-slow-start-over-refused-a-put.md). |
| `./check`, alone | 93221c24 | One scenario failed, for [K200](bugs/declare-lost-called-the-dead-keepers.md), and it was stopped. |

No independent check tried to break the fixes of UI1 to UI3, UJ1 to UJ4, K199 or K200.

## Fixed

Each bug has its file in [bugs/](bugs/README.md#found-at-695f1ae6-or-while-those-were-fixed), and the [changelog](../CHANGELOG.md) has what users gain.

## Still open

The [known issues](../docs/known-issues.md) describe each bug, and link to the attempts. Their second table has ten more, which have no expected failure.

| | bugs |
|---|---|
| No fix is possible in the server | K112, K115, K155, L11, TB1. W1 and L3 are faults of client libraries. |
| A fix would break a stronger promise | W2, W6 |
| Fixed in part | A17, BK21, K15, K27, K109c, K151, K165, K166, K174, K185, OP2, OP11, PC5, TB2, TO3, TO5, TR4, TR5, UG2, UH2, UH8 |
| A fix was built and taken back | What is left of K15 and PC5; K156, K188, SL9, UC2, UD4, A17 at a file system's quota |
| No fix was built | K134, K169, K187, K189, K198, TZ2, UH7 |
| Tests that can still fail by chance | K174 with slow syncs, K183 on shared cores, K198 and K199 on stalled disks, and K184: four scripts, each with one other `STORY_SEED` |

## Not reached

- A million seeds: about 68,000 ran. The model's longer searches with seven acceptors. Every mutant, and the campaign, on the final build.
- Faults at 40,000 writes a second, but for a killed leader. Short time limits on a quiet machine, outside `./check`.
- ZFS, and users' disk quotas. Power cuts on btrfs ran only on an earlier build, and broke nothing. K157 did not show in 37 runs.
- Tests for the promises G7, Z4 and Z5, which are about time.
- The leads that are marked so in the [five lists](index/checks.md), and these:
  - 0.2.0 once did not open its client port on a cluster that this release had recovered before `upgrade`.
  - A node raises its folder's stamp a moment after it hears of `upgrade`, and does not wait for that. Nothing was seen to go wrong.
  - `bench` aborts on a full or closed output, and `--help` and `--version` exit with 0 there.
  - A first stop on a disk with no free inode may raise the audit trail's alert falsely.
  - A stale file of calls could list them twice, once 500,000 later events lie between.
  - By reading, a shard with one damaged value may not be mended while its neighbours lack more values than the disk has room for (UB2's fix).
  - `Grpc-Timeout: 0S` gives 504, where etcd takes it for no limit.
  - With four of six keepers paused, stalled watches end with a bare reset.
  - `status` once said "closed" just after a restore, one `erase` failed just after a Compact, and `redeal`'s percentage can go backwards.
  - `recover` onto a disk with no free byte was still trying after 8 s.
  - While a pass borrows the reserve, a leader that lacks room for values took puts.
  - Once, over its quota and after a power cut, a leader dropped history and then no more for 118 s, while it refused puts with 8 MiB of history left.
  - A node whose log stalls for 0.5 s as it fails ends without saying why.
  - A keeper takes the lead again after a slow start over (K197) even if the old leader has recovered meanwhile.
  - JSON with a field given twice takes the last, where etcd refuses it. That could drop a `compare`.
  - By reading, `bench` excuses earlier gaps in a watch that later fails, and the Node example cannot name a shard for a watch.
  - `cert list` in an older folder once told a healthy keeper, which had been replaced, to get a new certificate. K200's fix may have mended that.
  - A follower of backups may switch to a certificate that only one keeper trusts yet.
  - In an outage of 9 s, 1,200 renewals at once by the Java example failed.
  - By reading, a Node transaction that holds a `lease.put` waits for a pending grant past its deadline.
  - One run of UI1's script in seven lost leases after its fix, on a starved machine.
  - By reading, Node's `lease.revoke` ignores a default deadline while its grant is pending. In Python, a lasting error from a second keeper ends a renewal that the first might answer.
