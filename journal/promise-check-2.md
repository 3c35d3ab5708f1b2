# The second check of every promise, before and after the last fixes

Two independent checks, by two testers who wrote none of the fixes, against [the frozen list](../verify/promises/PROMISES.md). Every node was its own process.
**At 34d83ab no write was lost and no answer was wrong, in 95 runs with 1.75 million recorded requests.** These runs broke no promise, but those under "Still broken" do not hold.

| commit | what ran | machine | runs | requests | broken |
|---|---|---|--:|--:|---|
| 1e98ae8 | all of `./promise-check`, seed 7301 | 5 cores, crowded | 68 | 1,389,144 | A11, and O7 once |
| 1e98ae8 | the first tester's scenarios | the same | 38 | 1.5 million | none |
| 1e98ae8 | three recipes that wipe more than two acceptors | the same | 13 | | **L11** |
| **34d83ab** | `./promise-check -seed 9400 -parallel 8`, 489 s | 32 cores, about 40% idle | 68 | 1,299,149 | none |
| **34d83ab** | nine of those scenarios, and the recipes with their controls | the same | 27 | 451,689 | none |

The whole run at 34d83ab ends in 67 held, none broken and 7 not checked. Its three controls were noticed. Nothing was left `not judged`, and nothing was run again.
The first tester's scenarios are not in the repository. With the same load and checker, they mix crashes at single file operations, full disks, rot, liars, moves, changes of the site key and bad links.

## What was broken at 1e98ae8

| promise | at 1e98ae8 | at 34d83ab |
|---|---|---|
| L11, [CS5](bugs/five-empty-acceptors.md) | Beside five wiped acceptors a keeper dropped acknowledged writes in 5 runs of 5, and beside seven in 1 of 5. | It waited, in all 10. |
| L11, [CS6](bugs/wiped-disks-that-were-half-refilled.md) | A deposed leader forked the log once three wiped acceptors had restarted, in 3 of 3. | It waited, in all 5. |
| D3 (PV6), D5 (OP9), T4 (CL12) | The project's test of each failed. | Each passed, in one run. |
| A11 (PC5) | The usual latency took 6.0 s to return after a partition. | It took 0.5 s, and 1.0 s after all keepers were capped. |
| O7 | `upkeep` had 13 of 4,340 requests refused. Six reruns on quieter cores had none, and the cause was not found. | None failed. |

## Still broken at 34d83ab

`held` means only that these scenarios did not break a promise. The [known issues](../docs/known-issues.md) need other recipes, and their tests were not run here.

| promise | broken by |
|---|---|
| S7 | OP2 |
| A1, A2 | SL2 |
| A11 | PC5 |
| A12 | SL3 |
| A15 | A15 |
| W2, O7 | CL13 |
| W5 | W5 |
| O4 | K28 |
| What operations.md says of `history_age`. L7 asks only that history lasts. | OP11 |
| W4 | Now a known issue, as is an early expiry that breaks L7. Another tester saw at 472a224 that, with shards, a keeper that reaches only its own site keeps silent watches. That was not repeated here. |

## Not checked

`./promise-check` leaves out S8, S9, S10, T4, H3, O5 and O9. At 34d83ab the project's own tests passed once each for S9, H3, the files of S10, and two of the attacks of T4.
**Neither check covered S8, O5, O9 or the cache of S10.** S1 was checked on the disks and not on the wire, and L6 with the common options.
The weak points of [the first check](promise-check-1.md#where-this-check-is-weak) remain, since the harness has not changed. The whole run had one seed, so most scenarios ran in one sharing mode.
