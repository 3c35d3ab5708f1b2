# The eighth check

An independent check of the last landing, and of the promises that had no scenario. The tester wrote none of the features.
It ran on four cores of a machine with a load average of 100 to 240, on e469c044 and on three later builds, up to f36c0552.

**No write was lost or doubled. One wrong restore was found, and is fixed.** The list has 123 promises, ten of them new. Nineteen have no scenario, and the list names their other tests.

## What broke

| bug | found by | outcome |
|---|---|---|
| In a backup, a large delete took the date of its shard's previous change. So on a quiet shard, a restore as of a time before the delete lacked its range. That code was minutes old. | Reading, then real processes | Fixed. A first test passed without the fix, since a backup that follows had not yet listed the pack at that time. One that runs now and then failed it. |
| A restore handed down an erasure that the backup knew in only some shards. The new cluster would list it as done, and hold the records. | Reading | Fixed, with no test. |
| `erase --prefix patient/7 --yes` took `patient/70` too, if patient 7's records were already deleted. | Reading | Fixed by its author, with a test. |
| A restored cluster forgot the erasures, so an older backup could undo one there. | Reading | Fixed by its author. |
| A keeper that crashes before it has stored any call leaves no mark in the audit trail. | Reading | **Open,** and stated in `docs/audit.md`. |
| An empty page left a hole in the trail, which the leader took for damage. Only a faulty keeper could send one. | Fuzzing | Fixed. |

No race was found by reading the drivers of spread values, leases, locks, large deletes, erasure, the trail, the gateway, fetched values and request ids.
Nor did anything come of reading the new look-ahead for ranges, the recount in parts, and the compaction that takes from a neighbour, but for its `fold_files`. The rule of six votes was not read again.

## New scenarios

Eighteen runs held, with 638,000 requests and seeds 28001 to 28007. So did a first run of `backup-gaps`.

| scenario | promises | |
|---|---|---|
| `all-features`, `feeds-chaos`, `upgrade-features` | H6, L20, L21, W7, B1, S14 | Copies of each shard, locks and erasures beside a backup, through failovers or chaos. The first adds leases, JSON and ids. |
| `backup-gaps` | B5, B6, B7 | Differences that are interrupted, pruning, a second writer, staleness, and leases in a restore. |
| `audit-crashes` | S16 | Reads and denials with their users. Crashes dropped 68 calls of 580, each among its keeper's last. |
| `audit`, `upgrade-*` | B8, O5 | They now also restore the trail, and start a8e91248 on upgraded folders. |

## The campaign, with request ids

| flags besides `-ids -soak 15` | rounds that passed | faults | requests | which |
|---|--:|--:|--:|---|
| `-seed 81` | 5 | 63 | 260,277 | Steps of a move: all by `replace`, and two by `rebalance` |
| | 21 | 81 | 269,257 | The first of each kind about values |
| | 14 | 144 | 3,945,589 | Seven of the ten kinds of crowd |
| `-seed 82 -shards 4` | 5 | 48 | 295,458 | Ranges, moves, power cuts and ghosts |
| `-seed 83 -shards 4 -leases -spread` | 1 | 15 | 43,771 | The leader and two acceptors, at f36c0552 |

In these no write was lost or doubled, and none was left without an outcome. All but three ran on e469c044. The campaigns were stopped for lack of time.

**Three rounds ran out of their 90 s,** within minutes in which five clusters shared the four cores. Their histories were right. Each was run once more with its seed, at 2f2fe0cc, beside fewer clusters.
`values-overload/0` and `ghosts/0` then passed, and are counted above. **`stuck-shard/0` failed again.** It needs 200 answers in 90 s, and a write took 605 ms before the fault. It has yet to be run on a quiet machine:

    go run ./campaign -ids -seed 82 -soak 15 -shards 4 -only '^stuck-shard/0$'

## The secrecy audit and fuzzing

The audit's ten tests passed at 563e4b12. Nine [fuzz targets](fuzzing.md) are new. These guided runs used the parsers of e469c044:

| target | seconds | inputs | | target | seconds | inputs |
|---|--:|--:|---|---|--:|--:|
| `json` | 40 | 661,000 | | `audit-events` | 40 | 74,000 |
| `gzip` | 15 | 327,000 | | `audit-pages` | | until the bug above |
| `operations` | 15 | 321,000 | | `loads` | 100 | 232,000 |
| `metadata` | 15 | 247,000 | | `features` | 100 | 13,000 |
| `description` | 40 | 237,000 | | `backup`, `keyrings`, `index-files` | 15 each | 77,000 |

## `TestRedealLetsAShareNumberMove`

It failed four times of four on starved cores. Its pass takes about 6 s, and a `status` took up to 4 s. In three runs the keepers' logs show that the pass had ended, or all but, when the leader was killed.
In the fourth the test never saw it. So the race is the test's. It now makes one call where it made two, and was not run again. It can still fail if that one takes seconds.

## Not run

The whole of `./promise-check`, and anything on real processes after 563e4b12. The rest of the campaign's rounds. A rolling upgrade (O15). The mutant `large-delete-undated`.
A guided run of `audit-pages` after its fix, or of the backup's second format. No scenario searches the disks after an erasure.
