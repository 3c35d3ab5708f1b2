# Tests that changed with the fixes after 0.2.0

An independent check read every change to an existing test, oracle, harness, mutant and to `./check` from 695f1ae6 to 69915105, and the changes to the manual. It ran nothing.
Renames, moved code and added assertions are left out.

## Looser

| test | change | was the old one wrong? | what makes it as strict |
|---|---|---|---|
| `TestTimeWithoutALeaderCountsAfterTheClockWasSetBack` | Keepers are paused, not killed. | It conflicts with the fix of K106, but held a real promise: deleted records expire. | Keep the killing variant as an expected failure of OP11, and widen that issue to outages with right clocks. |
| `time_without_a_leader_counts…`, `an_outage_that_no_keeper_saw…` | Two cases with a restart are gone, and expiry comes later in the others. | The same. | Move `(500_000, 30)` and `(500_000, 900)` to the second test. |
| `the_oldest_pages_go_by_size…` | Ten clients became one. | No: none of them floods. Among equals, the largest page now goes before the oldest. | Restore the ten. Drop the oldest page unless an account leads by more than a page. |
| `a_large_one_goes_on_under_a_new_leader…`, mutant `erasure-goes-round-once` | The put behind the cursor must wait. The mutant is gone. | Yes (DK10), but a leader of 0.2.0 still takes such a put, and the second round has lost its test. | Plant a record behind the cursor, require it erased, and restore the mutant. |
| `an_erasure_holds_for_every_time…` | A lost list of erasures no longer refuses a restore. | Yes (BK15, BK17), but a backup by 0.2.0 still depends on that refusal. | Remove `erasures` from the 0.2.0 fixture's backup, and require the refusal. |
| `verify/upgrade`, after `recover` | Salvaged revisions are read, and not watched. | Yes (DF2), but nothing replaces the watch. | Require `compacted` for a watch from a salvaged revision. |
| `ids_last_for_ten_minutes…` | Rows from `iu` on are not counted. | Yes (K112), by one row. | Scan to `j`, and expect two. |
| The reproductions of TB1 and TB2 | They repeat their metadata in `token`. TB2 no longer judges its watch. | No: they followed the manual, and still fail. | Keep the plain-metadata cases as expected failures, and list both as partly fixed. The watch has such a test. |

## As strict, or stricter

| test | change | why |
|---|---|---|
| `history_expires_by_age…` | Its leaps are seen. | The same bounds. Unseen leaps were K106. |
| `a_client_whose_clock_is_ahead…` | Refused at 184 days, not 25 hours. | The old limit was K141. A new test bounds the room of such ids. |
| `a_store_that_is_full_of_ids…`, the simulator's ids | They set `spare_bytes`. | That keeps their old behaviour. |
| `a_flood_is_counted…` | The log is stalled. | Dropping calls otherwise was BK14, which has a new test. |
| `a_copy_ends_only_when…` | It runs in protocol 12. | A seeded test covers protocol 13. |
| `a_change_is_dangerous…` | 500 GB, not 500 MB. | It missed a second danger (UP8). A new test has 500 MB. |
| `TestABackupBehindTheHistory…` | The follower must go on, and verify. | Its exit was RV5. |
| `recover.rs`, `lying_folders.rs` | The header's revision is not compared. | That was DF2. Records and the reported revision still are. |
| `TestManyWatchesThatAreResumedInTurn…`, `rogueCall` | They name user agents. | That keeps their old paths and loads. |
| The import's tests, `formats.rs`, golden files | Shared setup; the new format and protocol. | The same assertions. |
| `OldFoldersOpen`, `OldFilesAreEncryptedUnasked`, the rolling upgrade | An `upgrade`; only v8's fixtures; the real earlier release. | Every old fixture still runs. |
| Other mutants | They patch new lines, or name new tests. | Their rules are kept. Three about clocks are now caught by dates, not by expiry. |
| `./check`, `verify/isolated` | More runs at once. | No test that ran is left out. A skip fails CI, and an expected failure must give its own message. |

## Promises that the manual narrows

| page | new exception |
|---|---|
| etcd-compatibility | A thousand watches of Go's client no longer resume in about a second. For other libraries, `created` need not be the present revision. |
| etcd-compatibility | Reads show a stalled large delete as ended. Smaller deletes may go in pieces. A deleted key in the history counts as a whole key of work. Each chunk of a RangeStream needs a leader. |
| operations/tuning | Time in which no keeper runs does not count toward `history_age`. This is OP11, widened. |
| request-ids | Behind `etcd grpc-proxy`, ids and shards hold only in `token`, and not for watches. These are TB1 and TB2. |
| leases | A lease's keys may go over several revisions. It does not end while any shard that had its keys lacks a quorum, or during cleaning. Revoke needs `write` for each key. `restore --prefix` may give a lease no end. |
| audit | "No call waits" is gone: a run's first answers and a busy client's calls do. |
| importing | History before the source's last large delete is dropped. A blindlog source needs `admin`. |
| erasure | Puts under the prefix wait. |
| operations/machines | Only the last eight acceptors to leave erase their shares on a late return. |
| operations/keys, recovery | A chosen `spread` must be in escrow too. No watch starts before a recovery. |

## What was done about it

Each looser test got the change that the first table names, but for the mutant `erasure-goes-round-once`: the second round of an erasure still has no test.
The narrowed promises about watches, `history_age` and the proxy are known issues: W6, OP11, TB1 and TB2. The others stand as costs in their bugs' entries.
