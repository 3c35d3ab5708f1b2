# Tests that changed with the third round of fixes

An independent check read every change to an existing test, oracle, harness, mutant and list of tests from c480978e to ba39ba2d, and the changes to the manual and the list of promises from 542e491c. It ran nothing. `./check` itself did not change.
Renames, moved code and added assertions are left out.

## Looser

The first six were changed after they had failed.

| test | change | was the old one wrong? | what makes it as strict |
|---|---|---|---|
| Three scripts of full disks, in `require_refused_puts_to_take_no_slot` | One of twenty tries must pass. That is rerunning until it passes. | Yes: cleaning may take slots just then. | Try again only if the oldest revision or the trim point moved. |
| `a_pass_that_makes_the_disks_low…` | The pass may take over 310 s, not 100. History must last to its end, which is stricter. | Not shown. The manual names no pauses of 30 s. | Allow 100 s, and 30 more for each pause that is counted. |
| `a_leader_is_sent_each_fragment_once` | Twice the values, which dilutes any fixed excess. | Not shown. The excess is only put down to challenges. | Keep 60 values, and do not count the answers to challenges. |
| `a_leader_whose_fifth_acceptor_is_full…` | It leaves 3,900 bytes of a reserve of 8,000, not 7,000. So the disk is critical, and no longer merely low. | Yes: a file that is being copied counts as free. | Keep a form that is merely low, and has nothing to copy. |
| Random seeds with `--second-life` | No liar shows an earlier life while it is to be named. | Yes: one that is sent nothing discards nothing. | Keep the earlier life, and excuse only a liar that was sent nothing. |
| `TestSlowLeaderIsReplaced…`, and two of overload | The first has 32 cores, not 16. The others have cores of their own. The limits are the same. | Only on a crowded machine, which is a known issue. | Give the first its 16 again, since K174 has had more fixes. |
| `one_large_delete_does_not_hold_the_next…` | It passes because "the next" now means a small delete. It demands that a large one is held. | No. K166 is fixed in part. | An expected failure and a known issue for a second large delete. |
| BK21's test | It accepts right values in place of a refusal. Its case of a Compact at just the backup's revision passed, and is an expected failure since TR1's fix. | The refusal, yes: such a cluster cannot be told from one that went on. That case, no. It is listed openly. | Fix that case. |
| `stray_ids_of_long_ago…` | It runs only as before `upgrade`, so as to catch a mutant. | No. | Run it both ways. |
| `TestAnIDPassesTheProxyInTheToken` | One shard, not two. | No. | Run it with both. |

## As strict, or stricter

| test | change | why |
|---|---|---|
| `CheckTrail`, the rolling upgrade, three tests of locks and leases, `TestNoDiskYields…`, the proxy's watch | They are put back as [the last check](tests-changed-in-the-second-round.md) asked. | Only the watch before `upgrade` is missing, and is a known issue. Two shards' locks get no Compact, as at first. |
| `TestAFollowerThatIsStopped…` | No second backup does its work. | It has four tries, but each miss must take five seconds and say so. |
| Six scripts with wrong clocks | They measure by that keeper's clock. | The limits are the same. A leaver's write is timed by the faster of two. |
| Four more scripts, the story of a cancelled move, the providers' audit, `TestAQuotaThatIsNotApplied…`, the fuzzer's scene | Their setups are mended. | The demands are the same. `garbage_that_makes_the_disks_low…` now fails its setup with `STORY_SEED=7`. |
| Scripts and scenarios of keepers without room | They require reads, and wait for the refill's new limit. | They had pinned K144. Puts and a floor on free space are now required too. |
| A Compact behind the proxy, `only_an_import_waits…`, a backup's count of notes | They demand the new behaviour. | They had pinned faults. The import's old load must now pass whole. |
| The expected failures of K108, K142, K143, K144, K148, K151, K158, TL6 and half of K185 | They must pass. | Their demands are kept. K143's is now also shown on a cluster. What is left of K151 and K165 is still expected to fail. |
| Mutants | Some patch new lines, or are caught by a unit test. `serve-without-room` became two. | Their rules are kept, but for the one that K144's fix ends. |

## Exceptions that the manual gains

| page | exception | only to agree with a bug? |
|---|---|---|
| failures | A large delete can hold up the next for minutes. | Yes. It is what is left of K166, which has left the known issues. |
| audit | A backup lacks calls that wait for full disks. | Yes. It is what is left of [a fix](bugs/no-backup-of-full-disks.md), and is no known issue. |
| backup | Times that were claimed too early are given up only if the uptime shows it. | Yes, but it is listed as TO3. That page still says, without BK21's exception, that a cluster from images is refused. |
| leaks | An acceptor tells a new key from one that existed. | It admits a leak, and is no known issue. |
| leadership, tuning, A22, S15 | What is left of K135, K151, K165, K185 and K109c. | They are narrower than before. S15 omits the slow disk and the backlog that the page on audits names. |
| audit, U1 | An answer waits for a local file, which a copy of the folder cannot read. Full disks get no seal. | No. These are costs of fixes. |
| etcd-compatibility, importing, erasure | The proxy's Compact is refused with several shards. Status fails without a leader. Watchers list again after an import. The proxy's cache outlives an erasure. | No. The first three replace wrong answers, and no keeper can reach that cache. |

## New tests that show little

None asserts nothing.

| test | why |
|---|---|
| `TestAFollowingBackupGetsTheEventsOfDeletesOnLowDisks` | It sees a gauge change, and never reads the backup. |
| `TestABackupIsTakenOfAClusterWithNoFreeByte` | No record changes between its two backups. |
| `starvation_that_follows_the_lead…` | Its mutant was moved to a unit test, so nothing shows that it fails without its rule. |
| `a_join_that_meets_a_full_disk…` | It also passes if no join is tried. |
| `TestAnErasureOnAnIdleCluster…`, `alerts_test.yml` | The first allows twice the promised times. `./check` does not run the second. |

## Expected failures that could fail for the wrong reason

| bug | why | what would help |
|---|---|---|
| TO5 | Any backup of over 45 s gives its message. Its control has no such limit, and has made a backup before. | Make the two alike but for the lease. |
| K151 | Two changes of the lead give its message too. Nothing shows that the leader serves badly. | Require an unchanged ballot for that message. |
| K27 | It also fails if the liar is named for another offence. | Give its message only if none is named. |
| K109c | A call that is listed twice gives its message too. | Give it only for missing calls. |
| K165 | The test feeds the store itself, so a fix in the keeper would not change it. | Show it on real processes, as for large values. |

Those of K15, K115, K156, BK21, TO3, TR4 and TR5 have a control, or fail for their own reasons. TR5's is marked as intermittent, so it may pass or fail.

## What was done about it

Nobody else has read these changes.

- The first three rows are put back as they were. They pass with their own seed, and [fail with some others](repeated-runs.md).
- K166 has an expected failure and a known issue again. `stray_ids_of_long_ago…` runs both ways, and the test of an id behind the proxy has its two shards again.
- TO5's known issue names the audit events, and S15 agrees with the page on audits. `starvation_that_follows_the_lead…` did catch its mutant in a later run.
- Two of those three rows were then mended as the table asks. The third now counts bytes only until the refill is over, with its 60 values.
- `a_leader_whose_fifth_acceptor_is_merely_low_is_replaced` leaves 7,000 bytes and has nothing to copy. It fails without its rule.
- Liars keep their earlier life while they are to be named. Only if none of the unnamed is sent a share for 20 election timeouts do they get a session without it, and must then be named.
- K27's message needs that nobody is named. K151's needs an unchanged ballot, and that the stops delay the leader's clients.
- Not done: K174's cores, BK21's case, the tests that show little, and the expected failures of TO5, K109c and K165.
