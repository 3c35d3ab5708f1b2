# The checks that the fixes changed

A fault test may be replaced only by one as strict. An independent check read every change since 63a790c to an existing test, oracle, rule of the
simulator or the model, transcript or mutant. It also read the changes to checks that were added since. Changes that only follow a new field or signature are left out.

No test or mutant of 63a790c is gone. Each mutant's patterns match exactly once. No `open_bug` mark is on a test that passed then. [The list of promises](../verify/promises/PROMISES.md) is unchanged.

## Looser

| check | what changed | now |
|---|---|---|
| The model's excuse `is_disputed` | It came to need a later recovery, which is stricter. But it no longer needed the slot to be secured. | **Restored:** it needs both. The searches and walks with lone leaders pass. |
| Mutant `truncate-the-watermarks` | It also removed a second safeguard, which is caught by itself. So it said nothing of its own. | **Restored.** 1,000 seeds miss it, since the opening is now stored first, but a script catches it. |
| `AWatchOnAStuckShardHoldsUpNoOtherWatch`, new | It came to accept a watch that was cancelled as compacted. | **Restored:** it keeps enough history, and needs the event. Three runs of three passed. |
| The hostile tests' hand-made openings | They fell a byte short when openings named their life, and again when a membership's newcomer took a byte. The flood of long chains then failed, and no longer decoded. | **Restored,** both times. |
| Script `admission` | Three steps were hidden. | **Restored:** they are shown, and are confirmations. |
| `KeepersWithSlowReadsKeepToTheirDiskBound` | It was tightened to the bound, and then given back its 1.5 times. | As at 63a790c. The bound itself is the open bug K28. |
| `KeepersThatFeedAnEmptyOneKeepToTheirDiskBound`, new | It was tightened from 1.25 times the bound to the bound, failed, and was marked as K28. | Left. While it is marked, no excess fails it. |
| `time_without_a_leader_counts_after_the_clock_was_ahead`, new | After a restart of all keepers, four of its six cases now expect history to expire late. | Left. The same readings come from a clock that was behind, which must erase no history (L7). The delay is the open bug OP11. |
| The simulator's given-up move, new | It is no longer sent on to a liar, from which the simulated administrator went back to a dead machine. | Left. The fault was the story's, and storms still move shards onto liars. |

## Stricter

| check | why |
|---|---|
| The oracle's votes, and the acceptor's `crashes.rs` | Only a stored opening releases a vote. A promise did before. |
| The oracle's accusations | A hung disk's excuse ends ten timeouts after it works again. It lasted for ever. |
| Script `secured_slot_is_lost_to_torn_truncations` | It requires a commit where it showed a wait. |
| The simulator's moves | Two seeds in five end with moves under faults that last. This comes last, so all that a seed did before is kept. |
| `a_newcomer_that_is_the_last_keeper_…`, new | It now reaches the rule that it is named for, and requires service once more. |
| Four scenarios of slow or full machines | They are held to their promised times, where the machine has the cores. |
| `AFolderFromBeforeTheClusterWasReinstalled…`, new | A refusal to begin no longer passes. |
| `bench`'s findings | The first of each kind is always shown. |

## As strict

| check | why |
|---|---|
| `lingering_declaration_test.go`, `declare_lost.rs` | The setup is shared, and makes sure that the write is secured, without which nothing waits. Demands and times are the same. |
| The simulator's operator | Its declaration has a lease of a day, so it outlasts every outage as before. |
| Setting up by wiping, and `LossOfEveryDiskIsCaught` | They also remove `begun/`. The control must still be judged not linearizable. |
| `crowded_move_test.go` | `--ignore-room` begins the same moves, which would now be refused. |
| `moves_are_limited_…`, `await_trim_and_calm`, `one_pass_erases_…` | They wait for the state that they begin from, and assert the same. |
| `Work.must_not_wait` | An empty list means what `warmed: usize::MAX` did, and all true what 0 did. |
| The tests of `quota.rs`, `window.rs` and `clients_must_wait` | New signatures, with the same figures. |
| `full_disks.rs` | The old cases keep their figures, and the default speed of a pass. |
| The oracle's fragments, and its records | It reads every page, where it failed wrongly on a long list. Records are shared, and hold the same. |
| The simulator's links | On a narrow link, empty answers wait behind full ones, as on the real connections. |
| The simulator's inquiry | It follows the real one, and liars may now answer it. |
| The model's start, and its first leader | A start finishes a truncation, as the real one does. In a cold search the first leader writes only once it is established, as a keeper does. The excuses for relics apply only with `--second-life`. |
| Transcripts with a truncation | They show the new order of two writes. `secured_outlives_a_torn_truncation` ends as it did. |
| Transcripts with an empty acceptor | It is sent nothing until it is confirmed, and they end as they did. `votes_die_with_their_incarnation` restores a disk where it wiped one, since only so does it still get its unconfirmed vote. |
| `AnAcceptorRemembersRotAcrossARestart`, new | The rot lies in a sealed file. A start drops rot in the open one, so there is none to remember. |
| The tests of data format v5's memberships, new | They went with the code that read it. `formats.rs` now requires that v5 is refused and left alone. |
| The test of a stopping keeper, new | It required a wait that A15 forbids. Its successors require the five seconds, and the answers. |
| Mutants `slow-while-leaderless` and `clients-spend-the-reserve` | The simulator's scripts must catch them. The first's old edit lives on as `sample-ages-while-leaderless`. |
| Mutant `name-for-a-trim` | It follows the code, and seed 0 catches it. |
| Mutant `ignore-a-later-membership` | Its rule is now in two places, and it removes both. Six scripts catch it. |

## The last changes

Another checker, who wrote none of them, read these at 34d83ab, and did not run them. **Each is as strict as before.**

| commit | check | why |
|---|---|---|
| 3c67628, e2e4b51 | The hostile tests' hand-made openings | They gain a byte for the life, and one for the newcomer. Counted against the types, they are whole again. No size, time or limit changed. |
| 76752ce | The hand-made hellos | They name protocol 9, as the code does. A mismatch must still be refused, in the same words. |
| 34d83ab | `an_unknown_life_takes_three_acceptors_word` | Its acceptors now have places in a table. The steps and the expected answers are the same. |
| 34d83ab | Two mutants of `leader/lives.rs`, and the simulator's inquiry | They follow the new signatures, and the mutants remove the same rules. Its other tests and mutants are new. |

One mutant went stale in between: 472a224 changed the line that `second-life` edits, so at 34d83ab a whole run of `mutants` refused to start. It has been corrected since.

## Where the documents say less

| document | before | now |
|---|---|---|
| Compatibility, a slow watcher | It slows nobody, and is reset only for a revision of over 4 MiB. | It is also reset when room runs out. Four stalled calls with many busy watches make their connection's other watches wait. **That falls short of W5.** |
| Operations, beyond the budget | A leader that stays up refills empty acceptors. | It needs six or seven running, and with five lost every keeper and a restart. That is the price of L11. |
| Operations, the scrub | A terabyte takes 33 hours. | It takes longer on a disk under about 45 MB/s, while the log grows. |
| Operations, a cut | Requests wait for `request_timeout`. | Only the newest 128 reads and 128 writes do. The rest get `no leader`. |
| Operations, `history_age` | It goes by the leader's clock. | A leap that may be a clock being put right does not count. |
| Operations, restoring | The certificate may be of any age. | Not if it has expired or been revoked. |
| Operations, replacing | It named no move that cannot be cancelled. | A keeper's replacement cannot be. |
| Operations, the site key | A keeper that lacks it refuses to start. | It asks the others, and stops 4 s later. |
| Compatibility, unread responses | 16 MiB on a connection. | 32 to 64 MiB of each kind, under a new bound for each name. |

## Since 8c47cc8

Each change was judged by someone who had not written it, mostly by reading.

**Two were looser, and are put back.**

| commit | what changed | now |
|---|---|---|
| e38e33a | Two tests of a filling disk admitted the acceptor first, and so hid [a fault](bugs/reads-on-disks-that-others-filled.md#the-last-room-was-spent-without-a-bound). | Both are as they were, and pass. |
| 64fb754 | The mutant `fetch-beyond-the-room` removed two safeguards at once. | It is two mutants, each with its story (9aa40af). |

**The rest are as strict, or stricter.**

| commit | what changed | why that is no looser |
|---|---|---|
| ce4bda8 | The simulator's oracles and the storage tests count displaced shares. Scripts and tests of torn truncations send the term's first share, which now brings the truncation. | The same checks cover more slots. `is_whole` excuses only a disk that the simulator has itself harmed. The script of SL2 demands service, where it recorded the stall. No liar makes up a `displaced` yet. |
| c9863db, ee8ed6e | A helper, one more assertion, and one more byte in a hand-made hard state. | The steps and limits are the same. |
| 6d651cb | All six kinds of slow leader are held to 3 s again. | Two had been excused. |
| b95d0c9, a69bef6 | Tests name the new versions. | The assertions are the same. |
| d3b4f16 | Keepers with slow reads must keep to the bound. | They were allowed 1.5 times it. |
| 0c4ed77 | The test of a doubted merge touches the table inside the merge. | It had to, to reach the comparison. Both assertions remain. |
| 556e43a, 192e94e, 4a717cf, c9ca240 | Tests lose their marks as open bugs. | Their bodies are the same, and they must now pass. |
| 9399575 | The acceptor that is to be full is kept full. | A pass had come to free a file there. The wait, the checks and the seed are the same. |
| 9d973f6, 2047bbd | A test runs 12 times, and another also on a slower link. | Their mutants had survived. The old cases still run. |
| 2c319db | The stalled watches of a new test wait for one large put. | The checks are the same, and ba3ead5 adds that small pages were used. |
| 817f780 | The test of a stuck shard has a second half. | The first half is unchanged. |
| ac3c708, e19d4d2, 3dd830c, 4fdb0b0, 102da22 | Helpers and arguments. | No limit, seed or assertion changed. |
| e82b35b | In `startASecondLife`, the rolled-back acceptors lose their `directory`. | They would else get no link, and their old statements would not reach recovery. The limits and assertions are the same. |

### The commits that those tables leave out

Another checker, who wrote none of them, read these at 63ed9be, with every test, helper or mutant whose body a commit had changed, if only by an insertion.

**One was narrower, and is put back.**

| commit | what changed | now |
|---|---|---|
| 3bca810 | The story of history that lasts a minute came to begin with an earlier shortage. So it no longer showed that a leader's first shortage waits. | It runs both ways, and passes. |

**The rest are as strict, or stricter.**

| commit | what changed | why that is no looser |
|---|---|---|
| 93dd9da | Two tests of a filling disk no longer admit the acceptor. | They are letter for letter what they were before e38e33a. |
| b9b90e2 | `RefusalsEndWithTheirCause` shares its body with a new test. | Its arguments give the same link, pace and sizes. The times and the assertion are the same. |
| 68df96d | The liar stamps its folder. | It tells the same lies, and the honest program still refuses data without a stamp. |
| 2eebed5, 8c5612c, 63ed9be | Only new tests and mutants. | Their three marks as open bugs are on new tests. |
| fe48bc4, b0d73b9, 4a717cf | Twelve mutants follow the code. | Each removes the same rule, and no second one. |
| 938bd01, e20ad3d, b0d73b9, c1992f4 | Tests lose their marks as open bugs. | Their limits are the same, and they must now pass. |
| f387af6 | That story of history gains a second half. | The first half is unchanged. |
| 258506d | The rigs set the new `drops_history`. | It follows `low_on_space`, which had that meaning too. |
| 48a85e2 | A cut may also stop the bytes that are on their way. | Only a test that asks for it gets that. |
| f0ee223, 7f41153, 480b0f8, aaf81ba | Signatures, and one more folder in the mutants' copy. | No figure or assertion changed. |

## Since 63ed9be

Each was judged by a tester who had not written it, mostly by reading.

| commit | what changed | verdict |
|---|---|---|
| c6e3a31 | `AMemberTellsARevisionOfJustUnder256MiB` keeps 1 GiB of history. | The old form was wrong: its revision was compacted at once. The workload and the assertion are the same, and it still fails without the fix. |
| 935449e | `acceptors_lie_and_every_promise_is_kept` runs 610 seeds, not 410, since two new lies moved its rare paths. | They include the old seeds, with the same assertions. Only about one seed in 700 reaches `declare-lost`. |
| 935449e | Two scripts commit their slots one round apart. A search with moves has one more round. A mutant and a hand-made hard state follow the code. | As strict. But only the model's walks, not its searches, exercise the rule that a first vote waits, and the simulator's oracle does not check that the veterans are on disk. |
| 0e4dc73 | A test of links, two mutants, the tests of a second life and the audit's tap follow the new frame. | As strict, but the test of links no longer covers an idle one. |
| 0e4dc73 | Nothing, but the test of a stale keeper in the first start now mostly ends in a safe refusal. | A second test starts that keeper later, and reaches the assertions. |
| 1e5dffb, 7ea5e95 | Two tests lose their marks as open bugs, and three mutants follow the code. | As strict. |
| 488e8c4, f5d6106, 7ecfbe4, 72f110c, e49882b, 089a2a2 | The scripts' keeper gains an assertion, a mutant removes only its own rule, another is renamed, and helpers are shared. | As strict, or stricter. One helper let a Python call end with any error, and now requires UNAVAILABLE. No test has the asyncio agent. |
| 1563b765 | That helper requires UNAVAILABLE. | Stricter, by an independent reading. |
| 68c4ed4e, 85ba269d, c2c718f1, 9fc5b35b, e52a144c | Tests are added, some of which share their setup with older ones, and tests name the new versions. | As strict as what they replaced, by the same reading. |

## The last fixes

An independent check read each change, and ran what reading could not settle.

| commit | what changed | verdict |
|---|---|---|
| a1df4171 | `LongKeysAreNotAllHeldInMemory` counts a start only if no keeper wrote a table in it, compares the largest keeper with the smallest, and gains a second limit. | The old form mixed up what leading and merging take with what long keys take. The load and the first limit are the same, and it fails by far with the old fences. It no longer judges a start that repeats a merge, which takes 250 to 315 MiB. It caught the list that was read whole in two runs of three. |
| cbe5530f | The overloads of staged disks keep their folders in memory. | The old form also measured a disk that other tests share. Loads and limits are the same. Without two runs at a time it fails five times of six, where the old form failed three of three, and a unit test holds that rule too. |
| cbe5530f | That test passes without the window's damping, where the old form failed twice on a crowded disk. | No loss. The whole program failed there in the same two ways, and on a quiet disk the undamped window saved 69 to 84%, against a limit of 70. A unit test demands the damped sizes exactly. No test on real processes holds that rule, and no mutant. |
| faeda710 | So do the overloads of staged links. | As strict. With its folders in memory, the program from before the fix for large writes failed four runs of four, on both counts. These six cases no longer touch a real disk, and are skipped without the right to mount. |
| 34420d2f | In `DeletingAnEmptiedRangeUnseatsNobody` the delete beside the merges gets 90 s, not 10. Three more get 10 s each, once the merges have ended. | The old form said that it timed an idle cluster, and did not wait for one. Any refusal or change of leader still fails it, and those were the bug. The time beside merges is held more loosely, and no promise covers it. Judged by reading and from its author's runs. |
| 4d2e1ffb | `StatusNamesTheNodesThatHaveNoFreeInodes` takes the empty files away and restarts the nodes. `ReadsGoOnWithNoFreeInodes` loses its mark as an open bug. | As strict. Puts no longer close a shard, so the old form could not get there. The assertion is the same, and in both forms the keepers were blaming a slow link when it was made. |
| a90753ca | The short run of the fuzz targets takes them side by side. | As strict. The seeds, counts and limits are the same, and memory and time are counted for each thread. Judged by reading. |
| 34420d2f, a1df4171, fc6f42ed, 1e3263a9 | A deployment claims its addresses, a mutant and two rigs follow the code, and a test loses its mark as an open bug. | As strict. The mutant removes the same rule. |
| 7209d1ae, 98785027, 96f30061, a3198c09, 16fe69f0, 9bb373df, 525bdacb, 05462b68, c466f461 | Only new tests, a mutant and one more assertion. | Nothing older changed. The test of a read at a standby that catches up also accepts a timeout, so on a very slow machine it may show nothing. |
| 3b807763 | Where the tracer of a full pass is a value, the trial waits until every segment of that moment has gone, and no longer for the tracer's bytes. | The old check was wrong: the threat model says that a dead value may stay for good. The new one demands the whole pass, in the same time. Only the round in which every body is a value is affected. Judged by reading. |
| 9afefd1e, 5dc95f5f | The test of an edit that is not applied reads again after a restart. That of a Python client that is connecting pauses after its handshake. | Stricter, by reading. Both keep their assertions. |
| 4c1b61d5 | The simulator's operator starts a dead keeper whose move ends just as it turns back. | The story was wrong. The change also excused a leader that dropped that keeper after it had applied the cancellation. It has since been narrowed as that reading asked. |
| 9ece5b3d | That narrowing. | As strict as before 4c1b61d5, by reading, unless a further proposal follows the cancellation. |
| 68d94d5c | The test of `recover` from a trimmed log applies its shorter history, where it had only edited the file. | It failed because 9afefd1e changed that behaviour on purpose. The runbook had said both that an edit does nothing until `apply`, and that a node reads its tuning at its start. Every assertion remains, but this test no longer recovers from an edited file. |
| a5e1c166 | A tester's test of a full leader behind a cut became two, and the one in which the log is trimmed is expected to fail. | Each half is stricter, and the pair is a weaker gate: the first form was not wrong, and still fails on the [open part of the bug](bugs/a-full-leader-that-is-cut-off.md#what-is-still-open). The half that must pass failed one run of 30, because its log was trimmed after all. It now has the segments of 128 MiB that this check asked for, with which it passed 28 of 28, and still failed without the fix. |

## Six votes, spreading, leases, erasure and the gateway

Judged by reading, by a tester who wrote none of these changes. The [sixth check](promise-check-6.md#changed-tests) has those just before.

| what changed | verdict |
|---|---|
| The simulator's first seeds go on, up to ten times as many, if they miss a rare path. A script forces the declaration of lost acceptors. | The same seeds must keep every promise, and every path must still be reached. A path may now become ten times rarer unnoticed. |
| `a_keeper_loses_an_unsynced_copy…` cuts the third keeper off. | As strict. A third copy would hide its subject. |
| `a_new_keeper_gets_committed_values…` counts bytes before the first read. | The limits are the same. The bytes that a read fetches beside the refill are no longer bounded there, and were not its subject. |
| `a_worse_leader_is_replaced_across_a_cut` gives the capped disk three times the load. | Just: that disk could carry the old load, so nothing was wrong with its leader. The limit is the same. |
| `verify/retries` ends with a frozen leader. `AwaitHealthy` also waits for the clients' ports. | Stricter. |
| `a_pass_over_headers_leaves_no_key…` searches once, when the store says that it has purged. | Stricter: it also holds that report. |
| The tests of requests that are not gRPC move to other paths. | Just, since the gateway now serves the old ones. |
| `DeletingAnEmptiedRangeUnseatsNobody` leaves the audit trail out of the live bytes that it waits for. | As strict. That is a wait, and the assertions are the same. |
| `a_restored_keeper_sends_no_share_to_a_former_holder` waits for one former holder to be called, not both. | Neither may get a share, as before. A run may now try that on only one. |
| `an_enormous_command_changes_nothing` has 40 MiB, not 33. A deployment names its `partition_depth`. An import is killed where a lease used to stop it. | They follow the product, with the same assertions. |
| The census beside writes runs half of its seeds with 28 writes a step, and gains a test that outruns it. | The assertions are the same, and the loads heavier. |
| A relay drops a new call whose caller has hung up behind a cut. | As strict: a real cut would never have delivered it. Calls that are under way are still held back. |

That tester changed these. The verdicts are of an independent reading at e4f2d43d, which ran nothing.

| what changed | why | verdict |
|---|---|---|
| While a trial waits for a pass, it also overwrites small records (`makeGarbage`). | It made only large values, which bring on no pass over headers. So the wait rested on the rate of the load, and ran out in three rounds at a seventh of that rate, with the log still under its floor. The limit and the assertion are the same. | As strict. Only the way to the pass changed. |
| `not-grpc` requires that a put is saved exactly if its status says so. `limits` has the limits that `init` now writes, and `slips` a pattern that is still refused. | The promises changed. | **Looser in one way.** Every request had to fail. Now any may succeed if it saves the put, even a malformed one, or one for v2 or gRPC-Web. A false success or a saved error still fails it, now for each request, and `cli/slips.rs` pins eleven refusals. The other two are as strict, and `limits` gains two cases. |
| In `limits`, a call whose deadline passes while the harness is starved is not judged. | That is the harness's rule for every other time. Twenty slow puts had left under 5 s for a report that comes every 5 s. | **Looser on a starved machine,** and reported as unjudged. It takes both a timeout and starvation for a quarter of the time. What such a transaction saved is then not counted either, so a partial save would go unseen. |
| Where every body is a value, a trial waits for new segments without first looking for its tracer. | Such a tracer is sealed, and could not be found. The wait is the one that it then had. | As strict. Every old segment of every shard must still go, and there must be some. |
| With shards, `spread-pieces` cuts no link between keepers. | It required service of a keeper that was cut from a shard's leader, which the script never meant to stage. | Just with shards, though pieces between keepers are no longer lost there. **Without shards it changed too:** the sender's link to the leader, which it spared, can now be cut. That is harsher, looks unintended, and may report A6 broken for the same reason. |

The same reading judged these. Of the files that are new since 3a2db216, it read only the changes named here.

| what changed | verdict |
|---|---|
| Two hostile floods encode a fragment's absent handle. | As strict. The large head keeps its size, with a quarter fewer fragments. Both tests still require that keepers find them well formed. |
| `Tampered`, in `audit_trail.rs`, forges a filter's body if that row was the last one asked for. | As strict. The old form could also forge a true filter of the same size. The search does read each filter at once, and the cases and assertion are the same. |
| `await_trim_and_calm` and `one_provider_with_four_machines_forges_no_record` flush the audit trail. | As strict. Both need a log at rest, which a late page would disturb. The assertions are the same, and the trail must also verify. |
| The secrecy audit's tap completes a fragment from its piece, and skips one whose piece never came. | Stricter. A skipped one has no bytes, and all pieces are checked for randomness and size. |
| The test that refused a backup with erasures now restores one. | Just: that feature exists. It also requires that an old or missing list is refused. |
| `-etcd-3.7` lets a transaction's error differ, and leaves out `keys_only` beside leases. | As strict without that flag, which is off by default. |
| The promise check's load also uses gzip and JSON. `etcdctl`'s leases must work, and each refusal has its own hint. | As strict, over more forms. |
| Three fuzz targets get 200 inputs in the short run, not 5,000, and `index-files` is not pinned. | All three are new since 3a2db216. The older targets keep their counts. |
| Acceptors' tests read `firm_end`, and the power cuts compare both secured ends. The bulk supply has more values. | As strict, or stricter. |
| The plans' figures, refused patterns, a line number and the message about compression. | They follow the product, and are still matched exactly. |

## The last landing

The verdicts are those of [the eighth check](promise-check-8.md), by reading.

| what changed | verdict |
|---|---|
| Two hostile floods follow the new number and the new field of `Fragments`. | As strict. The encodings match `Fragment`, the large head keeps its size, and both still require that keepers find them well formed. |
| In `limits`, a call that times out on a starved machine is not judged. | **It was looser:** a partial save went unseen. Such a transaction must now have saved all or nothing, and nothing if it is past a limit. Nobody else has read that addition. |
| The control of `RefusalsOfBurstsEndWithTheirCause` also accepts an overload in the keeper's log. | As strict. It shows the same overload, and the load, limits and main assertion are the same. |
| `a_standby_drops_a_page…` looks after every event, and with two delays. | Stricter. |
| `a_newcomer_is_not_named…` crashes the newcomer, and the mutant `repair-before-all-else` is rewritten. | As strict. The story now reaches its subject, and the mutant breaks the same rule. |
| The tests of L9 and CL13 must pass. Those of L9 and of large deletes gain assertions. | Stricter. |
| Two tests of passes kill the leader that `status` showed in mid-pass, without asking again. That check changed this, and another reader judged it. | As strict. The kill comes sooner, and no limit or assertion changed. |

## With protocol 14

An independent check compared about 70 changed tests, oracles, mutants and promises with those of 0d697c23, by reading. It judged all but these to be as strict.

| change | verdict |
|---|---|
| `a_leader_is_sent_each_fragment_once` requires one page from each acceptor, and leaves a fourth acceptor's page out of its bound on all bytes. | Stricter about repeats, but **weaker** about a needless fourth. The old test failed in 3 of 40 seeds, and came to fail in its own. A trace showed a fourth asked after `silence`, which we put down to a session that ended. It should subtract only then. |
| `equally_starved_keepers_keep_their_leader` gave way to drawn rhythms of at least a tenth of the speed. | Weaker, so the old case is back. |
| The mutant `ids-after-a-clock-was-ahead` no longer removes the spans, which still judge ids that protocol 12 forgot. | **Weaker,** and open. |
| The test of a direct write that does not fit went with its code, but `Pump::write_now` has that case too. | **Weaker,** and open. |
| `a_lease_that_arrives_late_has_run_out`, which is new, waits 75 ms and not 100. | **Open:** nothing asserts that the late lease arrives. |

These were changed after that check. A second one read them, and judged each to be as strict or rightly replaced:

- Three tests of watches that take away a quorum wait 0.2 s for the read leases to end, as five other tests do.
- The runbook's test waits until an acceptor has stored the first configuration. It had killed all keepers a tenth of a second after the log began.
- The fuzz target of frames drops its first decoder before it runs the second. The bound on memory is unchanged.
- Tests of cold storage make the bucket's folder before the cluster, so that it is removed after the nodes have ended.

## Since f7337536

An independent check compared the changed tests, oracles, mutants and promises at e79236ab with those of f7337536. It read them, and ran no test.
No test or mutant is gone, and each mutant's patterns match exactly once. No limit, timeout or count of seeds in an existing test was loosened.

| change | verdict |
|---|---|
| P2 gains an exception: a client with `stale_reads` may get a stale `serializable` range in an outage. | **Narrower,** on purpose, and only for such a client. **Open:** L22 in [the whole list](../verify/promises/PROMISES.md) still says that such a read fails without a leader, and L1 names only the exception of L8. |
| S23 said that the monitor port shows no client's name. It now says no key or value. | **Narrower.** A keeper's port, which asks for no certificate, now shows the names. The changelog and the threat model say so. The test is unchanged, and looked only for a key and a value. |
| Cleaning drops a row without a mark, and no longer looks it up. | **One safeguard is weaker,** as [its entry](passes-over-headers.md) says. The new `a_scan_that_differs_from_the_totals_drops_no_row` has the index miss a write of another size. The totals cannot show a missed write of the same size. |
| The tests in `backup/cold_test.go` give the keepers cold storage too. A keeper's bounds are three times an acceptor's. | As strict for acceptors, whose bounds are the same, and with more kills. But they no longer run a cluster in which only acceptors have cold storage. |
| A keeper's `cold_storage` is no longer refused. The test now refuses a keeper's bucket at a provider. | Just: that feature exists. |
| `a_large_merge_reports_its_progress` merges eight runs, not four. | As strict. Large runs now merge at a ratio of 7, and the count of steps is still exact. |
| `erasure_mix` has ten watchers, which share a history. | Stricter. Each of the five paces runs both with and without the recent changes. |
| The power cuts of `values` gain seeds with cached files. Those of the journal append a batch's values at once. | Stricter. The old seeds remain. |
| The golden keeper messages gain `Watched`, and lose a sample at the end. | As strict. That sample was a repeat. |
| Four mutants follow their code. That of a refill without room now also removes the limit for cold storage. | As strict, as long as its test catches it by the first limit. The second has no mutant of its own. |
| The bench sends a request again if it was not begun. | As strict. The checker still requires that such a try had no effect. |
| The stories of stalls, the test of keepalives and that of resumed watches gain assertions or cases. `FilesHolding` also searches buckets. | Stricter. |

Of the new tests, it read the Go scenarios and most of those in `store`, `records` and the simulator. Each of those asserts something.

| new test | remark |
|---|---|
| `SlowRequestsGetAFewLinesWithNoKeyOrValue` | **It can fail by chance.** It refuses `ada` anywhere in the log, which has the cluster's random id in 16 hexadecimal digits. About one id in 300 has those letters. It should look for `patient/ada`. |
| `capped_leaders_under_many_loads` | It is ignored, and expects its last seed to fail. So it pins [an open fault](slow-keepers-and-their-clients.md), and the suite runs only four light loads. |
| `EachGetOfABurstGetsItsOwnLatestRecord` | No write runs beside its gets, so it would not notice a confirmation that began too early. That is left to the recorded histories. |
