# The third check of every promise

Two independent checks, by two testers who wrote none of the fixes, against [the frozen list](../verify/promises/PROMISES.md). Every node was its own process.
**At 3c5498c no write was lost and no answer was wrong, in 106 runs with 1.5 million recorded requests.** These runs broke no promise, but those under "Still broken" do not hold.
Fixes that came after 3c5498c were not in this check.

    ./promise-check -seed 12500 -parallel 8

| commit | what ran | machine | runs | requests | broken |
|---|---|---|--:|--:|---|
| 63ed9be | all of `./promise-check`, seed 11200 | 6 cores, crowded | 72 | 1,719,917 | A8 and S1, once each |
| 63ed9be | that tester's own scenarios | the same | 32 | 676,519 | **A5, L7, A17, O3** |
| **3c5498c** | the command above, 481 s | 32 cores, about half idle | 68 | 1,297,636 | none |
| **3c5498c** | eleven more scenarios, seeds 12500 and 12501 | the same, at the same time | 38 | 216,715 | none |

The whole run at 3c5498c ends in 67 held, none broken and 7 not checked. Its three controls were noticed. Nothing was left `not judged`, and nothing was run again.
Writes resumed within 1.0 s of a leader's death, a slow leader was replaced within 2.1 s, and the usual latency returned within 1.0 s.

## What was added

These aim at what changed since 8c47cc8. They have the harness's load and checker, and are not in the repository. Each passed in both sharing modes.
The last column is a trial of the same scenario at 63ed9be.

| scenario | what it does | at 63ed9be |
|---|---|---|
| Half refills | Two wiped acceptors are refilled over slow links, through further wipes, power cuts and lost leaders. | not run |
| Many wipes | A third or fourth is wiped in mid-refill, with two keepers. Three runs stopped, and three served on with no wrong answer. | passed |
| Late starts | Two acceptors first start as two others die, so that their first votes are needed at once. | not run |
| A wiped latecomer | It is wiped with two others, just after its first vote. The log waited for a keeper that had the writes. | passed |
| A stale keeper, in two scenarios | Its folder is from before a reinstallation. It starts under load, alone, or just after the first write, and must stop. | not run |
| Cancelled acceptors | `replace --cancel` in mid-move, and then two crashes. Nine were cancelled, and three moves had already ended. | not run |
| Kept keepers | `--old-is-dead`, `--cancel` and `apply`, and the abandoned keepers start. Then a keeper misses its own replacement. | broke A5 |
| Bursts | 100 puts at once each second, through a stall of 4 s. | broke A5 |
| Ranges over shards | 1,510 ranges with random limits, orders and targets, held against a model while keepers crash. | passed |
| Large ranges | Limits of 100, 200 and 300 over 330 records of 1 MiB in three shards. Only the last may be refused. | passed |

Those that passed at 63ed9be do not show that a bug is fixed. They only found nothing new.

## A second independent check, at 63ed9be

No write was lost and no answer was wrong there either. That tester's scenarios add ENOSPC at single file operations, disks and inodes that something else takes,
duelling leaders, a far standby at its bound, liars on empty folders, passing shortages and bursts.

| promise | what was seen | since |
|---|---|---|
| A5 | After a stall, a third to a half of each burst was refused for 30 s and more. | [Fixed](bugs/refusals-that-fed-themselves.md), and it held at 3c5498c. |
| L7 | After a long shortage of space, an acceptor's restart erased fresh history, in 3 runs of 4. | [Fixed](bugs/a-passing-shortage.md). The recipe was not repeated here. |
| A17, O3 | With no free inodes reads stopped, in 4 runs of 4, and `status` named a wrong cause. | [`status` was fixed after 3c5498c, and the reads are open](bugs/disks-without-inodes.md). |
| A8 | On saturated cores, a leader that lost 10% of its packets stayed for 15 s, in 3 trials of 3. Run again on quieter cores, it went in 1.9 s. | The cause was not found. At 3c5498c it took 1.8 s. |
| S1 | Once, two acceptors had up to 2.4% of the sampled bytes in common, where the harness allows 2%. It passed when run again. | Probably a false alarm: in another run, the common pieces that were looked at were signed watermarks. At 3c5498c the most was 0.3%. |

Two runs without inodes also failed A5, with values of 60 KB on saturated cores. One was repeated with 8 KB and passed, and the cause was not proved.
That tester also counted D3, L9, L11, W2, W5, S7 and O1 as broken, by the known issues of that commit. Of the rest, seven were not checked, and the others held.

## Still broken

`held` means only that these scenarios did not break a promise. The [known issues](../docs/known-issues.md) need other recipes, and their tests were not run here.
*Since then, [O1](bugs/a-new-keeper-admitted-an-old-one.md) and [the disks without inodes](bugs/disks-without-inodes.md) have been fixed.*

| promise | broken by |
|---|---|
| W1 | W1: Python's client can give one watch's events to another. The harness has only Go's. |
| O1 | O1: new keepers admit an old one until `apply`. |
| L9 | L9: `keys_only` over shards, sorted by large values. |
| S7 | OP2 |
| A11 | PC5, on a crowded machine |
| A17 | Both entries: disks that something else fills, and disks without inodes. |
| W2 | W2 |
| W5 | W5 |
| What operations.md says of `history_age`. L7 asks only that history lasts. | OP11 |
| L11, and so D3 | Beyond the budget, a disk that is restored beside two wiped ones. [No fix can cover that](bugs/a-refill-on-a-guess.md#what-no-fix-can-cover). |
| O5 | Other testers found that 63ed9be and 3c5498c have the same version numbers but differ in their messages, so a mix of the two is not refused. The numbers were [raised afterwards](bugs/folders-of-the-same-stamp.md#a-fourth-time). |

## Not checked

`./promise-check` leaves out S8, S9, S10, T4, H3, O5 and O9, and neither check added them. At their full strength S8 and O9 do not hold, as the list's exceptions say.
S1 was checked on the disks and not on the wire. Stores held megabytes, and every client was Go's.
The weak points of [the first check](promise-check-1.md#where-this-check-is-weak) remain, since the harness has not changed. Each whole run had one seed, so most scenarios ran in one sharing mode at each commit.
