# The sixth check of every promise

An independent check of encrypted keepers' disks, service in mid-refill, backup and restore, import, one task for each connection, gathered Accepts,
the compactor's thread, and the new flow control and leadership. The tester wrote none of these, but for the one fix below. Every node was its own process.

**No write was lost and no answer was wrong, in 93 runs with 1,911,009 recorded requests.** The program was 0595808f with 26dfc405.

    ./promise-check -seed 24500 -parallel 10 -earlier path/to/blindlog-a8e91248

That took 686 s on 32 cores, at a load average of 130 to 590. It ends in 86 held, one broken and 20 not checked.

- **D11 was reported broken, in `recycled`, by a fault of the harness.** A power cut sends SIGSTOP and shuts the file system down. A starting keeper ran on
  between the two, and logged the I/O error as damage. Its next start, 0.1 s later, opened the folder with no refill. Such a line no longer counts during the node's own power cut (0c6cd0b2).
  The changed scenario was run once, and held.
- **A11 was not judged,** since the machine was too busy. Run again after the others, it held, at 2.0 s of the 2.0 allowed.
- Writes resumed within 1.1 s of a leader's death. A slow leader was replaced within 1.7 s, but one whose disk wrote 500 KB/s took 3.2 s. The promise is 3, and the harness allows 3.5.

Four changes to the program came after that build, and were not checked here: f32d88b0 (trials), 14068d85 (sealing a write afresh), 3cb09a85 (a source that was put back) and f85196d2 (a half-opened restore).

Nine scenarios were then repeated with seed 25600, on a build with those four and edf1f777, by an author of the changes. Eight held. **`import-faults` broke L7:** after the switch-over,
23 reads of past revisions were answered although a Compact had covered them. `import` copies changes, and no Compact that comes while it follows. That is open.
Seeds 610 to 4,000 of the simulator, with liars, found one stall, at seed 2233. That is open too.

Three tests failed after this check and were changed. An independent reading found each as strict: the audit's copy of a keeper takes its disk key along; `no_error_shows_a_salt` names another unknown version;
and `acceptors_lie_and_every_promise_is_kept` runs 700 seeds, since its 610 no longer reach a declaration of lost acceptors. Seven of the next 3,391 do, so it will break again unless a script forces one.

## What broke

| bug | found by | outcome |
|---|---|---|
| `import --abandon` is killed before its last step, and the same restore is run again. It loads nothing, opens an empty cluster and exits 0. | Reading, then `abandon-killed`: 0 records of 72 | Fixed in 26dfc405. The same seed then held. |
| A restore that is killed between the openings of two shards cannot be completed once the backup has grown. | Reading | Fixed in f85196d2. |
| `restore --prefix` writes a record at the limit of size apart from its comparison, so it can overwrite a client's write in between. | Reading | Fixed later: one comparison no longer counts toward a put's size, so both go in one transaction. |

The first version of `abandon-killed` missed its bug. Each trial had loaded a different number of records, so the kills probably stepped over the one commit that mattered.

## New promises

[The list](../verify/promises/PROMISES.md) has 107. The features' authors added twelve. This check added twelve more that the documents make: A18 to A23, W6, S13, H6, O13, O14 and B6.

| promise | scenario | what it does |
|---|---|---|
| I1 to I4 | `import-faults` | Imports the loaded cluster into another, empties all ten disks, and imports it back. Pairs of machines and the command are killed on both ways. One history is checked across it all. |
| I5 | `import-race` | A put reaches one of three shards while an import closes them. Each of the three times, the put stayed, the import failed and every shard was open. |
| B1, B4 | `restore-faults`, `abandon-killed` | The same round trip through a backup. Clients call while the cluster is being filled. |
| B2, B3 | `restore-at` | Restores one prefix to random times, after failovers and killed backups. 55 were right. 25 were refused, all where clients compact every 10 s. |
| A18 | `serve-first` | All keepers lose their disks, behind slow links. Reads, watches, `prev_kv` and comparisons of values go on through three failovers in mid-refill. |
| S12, S13 | `disk-keys`, `upgrade-disk-keys` | Kills rotations. A former, empty, cut, foreign or missing key must be refused, and leave every file as it was. |

`scripts/import-earlier` was stopped after 150 s on the crowded machine. Its two test runs, from formats v1 and v4, were then started by hand, and passed.

## Not checked

The harness does not check W6, A19 to A23, S8 to S10, T4, H3, H6, O5, O9, O12 to O14, B5 and B6. The list names the project's own tests for those; O14, on the Debian package, has none.
It uses no S3 and no etcd as a source, and its key files are on a disk that loses nothing in a power cut. Its stores hold about 100 MB.

## Changed tests

These are from the differences since 2713d256, and not only from what their authors announced.

| test | verdict |
|---|---|
| This harness: `costly` | Was weaker, since half of its counts were cheap. Every one is now a scan. |
| This harness: the search of what a failed `recover` saved | Had gone blind with encryption. Any file of records now counts. |
| This harness: the wait for a whole cluster | Passed a leader that lacked values. Restored. |
| `a_slow_disk_is_never_given_seconds_of_work`, `a_rate_that_is_no_longer_shown_is_forgotten` | The first had lost its six sizes of write, and the second its second half. Restored in b73e85db. |
| `an_import_on_four_connections_is_never_refused…`, `an_import_gives_way…` | Went with their mechanism, and **their successors are weaker**, as the product is. A bulk writer with deadlines under 12 s can be refused, and a small write beside one may wait 100 ms, not 12. |
| Other unit tests of the old window, admission, slow start, disk health and merges by file name | Went with their mechanisms. The tests of overloads and slow disks on real processes are unchanged. |
| Two simulator stories about gaps in the lead | Stricter: no election at all, and 3 s in place of 130. |
| `a_keeper_in_mid_refill_does_not_keep_the_lead`, `…replaces_only_a_leader_that_cannot_serve`, `NewKeepersFinishALongSearchForValues`, `AwaitHealthy` | Just replacements, now that a keeper serves in mid-refill. |
| `status_tells_of_a_burst_that_was_refused` | Just: twenty writes are now queued, so it sends fifty. |
| Searches of keepers' files, `rot_in_the_saved_counts_is_damage`, the index's merges | As strict. They decrypt first, or require the right rows in place of an alarm. |
| `AClientsBytesAreNeverReplayedAsAnEntry` | Just: a client can no longer aim. `segments/tests/planted.rs` still plants entries in the clear. |
| Three tests that turn the saved list off, two of passing shortages, `no_run_follows_one_that_failed`, two hostile floods | As strict. They would otherwise have missed their subject. |
| `OldFilesAreEncryptedUnasked` | Stricter than its forerunner. Only its control is tried again, never a leak. |
| The relay's shorter turns under caps below 512 KiB/s | Just. The rate is the same, and only two tests have such a cap. Their links no longer fall silent for a second, which was not their subject. |

Most of the old leadership's mutants were replaced with it. The mutants were not run in this check.
