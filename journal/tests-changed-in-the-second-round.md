# Tests that changed with the second round of fixes

An independent check read every change to an existing test, oracle, harness, mutant and list of tests from 69915105 to c480978e, and the changes to the manual from 4e48fbc8. It ran nothing. `./check` itself did not change.
Renames, moved code and added assertions are left out.

## Looser

| test | change | was the old one wrong? | what makes it as strict |
|---|---|---|---|
| Two stories of `story/latency.rs` | Beside a failing standby of the other site, a write may take 58 or 68 ms, not 28 or 38. | No. They held promise A30, which the fix of K136 gives up. | Keep the old bounds as expected failures, and list the issue. Or withdraw A30 openly: the README and the list of promises still state it. Check that `never-race` is still caught. |
| `TestALockWithAnIDThatIsGivenUpAsItTakesTheLock…` | If the cut comes too late, it passes and judges nothing. | Yes: an answered Lock is rightly held. | Try again with a new id until the cut catches it, and fail if it never does. |
| `TestLeasesEndWhileTheirShardsLeaderIsDrained` | 24 leases of one key, not one renewed lease with keys in both shards. Failed grants and puts are passed over. | Only in its 5 s, which a crowded machine could use up. | Keep the old form too, with a longer TTL. |
| `TestLocksHonourRequestIDs` | One shard, not two. | No. The added Compact is simpler with one. | Run it with both. |
| `TestAWatchOfOneShardBehindTheProxy…` | It first waits until the keepers know the proxy. | No. | Watch at once too, and before `upgrade`. If that fails, list it as the rest of TB2. |
| `CheckTrail` | A later put that was kept no longer shows that a lost read should be there. | Yes: a put's event now overtakes reads. It is stricter on puts. | Still count a put that was sent well over five seconds after the read. |
| The rolling upgrade | 32 MiB of history, not 256 KiB, after it had failed. | Yes: ALREADY_EXISTS is promised for compacted answers. But history now overtakes no retry or watcher. | Keep a form with 256 KiB that accepts that answer. |
| `TestNoDiskYieldsARecordOnceEraseHasReturned` | The second erasure follows `upgrade`. | No. No trimmed log is now erased under the former protocol. | Make it a third erasure. |
| `reads_are_answered_as_if_it_had_ended…` | Only full disks end the wait, and only after `upgrade`. | Yes: its timer gave two answers at one revision. The successor is otherwise stricter. | Say in the manual that it needs `upgrade`. |
| Three scripts of `slow_machines.rs`, and `a_leaver_is_not_dropped…` | Their clocks run true. | Yes: they judged a keeper's timers by the true time. The limits are the same. | Keep the wrong rates, and measure by that keeper's clock. |

## As strict, or stricter

| test | change | why |
|---|---|---|
| About 25 floods | They ask for `Direct`. | They had lost their relays by accident (K179). None harms a link. |
| Tests of an unheard, full or hung leader | One standby stays down. | With both up, the fix of K135 would pass them without their fault. |
| `Retune`, and tests of low quotas | The file claims the next version. | That keeps their fault (K167b). |
| `sameAsRange`, `TestAStreamThatIsReadSlowly` | `raft_term` may differ for a while. | An election may come between. All else must agree at once. |
| `no_client_notices_a_leader_transfer` | It waits until the heir is fit. | MoveLeader does so too. The bound on stalls is the same. |
| `TestTheTrailSaysWhoDidWhat` | No Range comes before Erase. | `erase --yes` no longer counts. The match is still exact. |
| `a_leader_whose_clock_is_years_behind…` | It is given the keepers' middle clock. | That is the fix of K141. Real processes test the rest. |
| `a_repeated_answer_costs_no_scan…` | 20 bundles, not 110, with a first try's allowance of work. | The old allowance let it pass without its fix. |
| `a_change_is_dangerous…` | A large batch is dangerous beside a small reserve. | A batch now ends at 32 MiB. |
| The import's tests | They pass `--yes`. | Switching over unasked was K111, which has a new test. |
| Tests of `recover` | They flush the trail first, or read the revision from the report. | The same records and revision are required. |
| `callAs`, `rogueCall`, golden files, the links' greetings | A new field, types and protocol. | The same paths and assertions. |
| Random seeds | A lost site takes further acceptors with it. | That is harder. |
| Mutants | They patch new lines. `local-beside-two-acceptors` became `neighbour-secures-locally`. | Their rules are kept, or wider. |
| `verify/isolated` | Fewer clusters at once, and other rows in `shared.toml`. Fixed bugs lose their marks. | Rows there only set the order. No test is left out, and no limit changed, though the machine is less crowded. |

`TestFourShardsStayWithinTheUsualLimitOnFiles` was overwritten by mistake, and is back unchanged.

## The reproductions of RV3 and RV8

Each copy only adds `apply --yes` after an edit of the reserve, which the fix of K167b calls for. They are as strict. A keeper reads its reserve only at its start, so still only the acceptors are full.
Like its original, RV3 also passes if no call is dropped. So its pass counts only where it reports dropped calls.

## The ten loosened checks

[All ten](loosened-checks.md) are put back as the review asked, with these remarks.

| check | remark |
|---|---|
| `spread-pieces` | Links between keepers are harmed only after service has been judged. K135 is fixed, and so has no expected failure. Nor has K140. |
| Lost sites | The keepers are killed until five logs agree, in place of stopping the load. That serves the same end. |
| The storm of retries | Its first draft failed on links of 8 Mbit/s, and it now has 50. That is the slowest that is promised, but the failure has no cause and no test. |
| Bulk writers | The 45 ms are back, but in a model of the budget alone. The old floors on an import's speed are in neither expected failure. |

## Promises that the manual narrows

| page | new exception | only to agree with a bug? |
|---|---|---|
| architecture, flow-control | A write takes a second round while the other site's standby is away, and misses the target of 60 ms. | It is the price of K136. But it undoes a promise of 0.2.0, and neither the changelog nor the known issues say so. |
| leadership | Most keepers leave the lead to one across a cut while they cannot serve. | It is what stays of K135, and is no known issue. |
| leases | A Lock that is given up while its answer is on the way keeps its key. The ids of Grant and Revoke need `upgrade`. | No. A keeper cannot know the first, and 0.2.0 cannot do the second. |
| etcd-compatibility | A slow watcher's call is reset if history overtakes a page that it gave up, with no 20 s of grace. Only full disks let reads pass a large delete. | No. These are costs of fixes. |
| request-ids | Behind the proxy, most reads that name a shard are refused. | No. They would get into its cache. |
| backup | Some times around a step back of the clocks cannot be restored. Some backups need an upgraded cluster. | No. Each is said aloud. |
| erasure, etcd-compatibility | Erasures and deletes wait on disks that are almost full. | No. They must be written. |
| README, shards, machines, threat-model | Those of [the contradictions](contradictions-in-the-manual.md). | No. No fix is possible, or another page already said so. |

## New expected failures

Each names its own message, so a failed setup is not excused. These could still go on failing for the wrong reason:

| bug | why | what would help |
|---|---|---|
| K143 | It tests the record store, where a passing test demands that same wait. The fix belongs in the ranking, and would not change it. | Show it in the simulator, or on real processes. |
| K155 | It has no write. It compares a sleep with the stop's timer. | Stop a real keeper with a slow write in flight. |
| K158 | Any cause of failed puts gives its message. | First require that half the link's rate is saved, and then that the failures are timeouts. |
| K15 | It also fails so if the census is merely short. | Require first that the census is under way, and that it outlasts the wait with six acceptors. |
| K151 | Nothing shows that the starved leader serves badly. | Require that first, with another message. |
| K144, K185 | A passing test beside each demands the faulty behaviour. | Change both with the fix. |
| W6 | Any slowness gives its message. | First require the limit without the lag. |

Those of K108, K112, K142, K148, K165, K166, TB1 and OP11 fail for their own reasons.
One new test that passes has a way out: `TestAFollowerThatIsStoppedInALaterCopyCatchesUp` lets a second backup do the work if the follower takes five seconds.

## What was done about it

- The four scripts have their wrong clocks again, and the follower's case is staged again if its five seconds run out.
- A30 is withdrawn openly: in the README, the changelog and the list of promises. `never-race` still fails the new bounds.
- The test of a Lock that is given up tries until the cut catches it. The test of a drain has its renewed lease again, that of locks' ids runs with two shards too, and `TestNoDiskYields…` erases three times. Nobody else has read those four changes.
- The manual says that reads pass a stalled delete only after `upgrade`. What is left of TB2 and K135 is in the known issues.
- Not done: `CheckTrail`, the rolling upgrade with a short history, the simulator's clocks, the follower's five seconds, and the controls of expected failures.
