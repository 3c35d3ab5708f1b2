# The fourth check of every promise

An independent check, by a tester who wrote none of the fixes, against [the frozen list](../verify/promises/PROMISES.md). Every node was its own process.
It ran at f467125, and was repeated after further fixes.

## The repeat, at d86a0086

**No write was lost and no answer was wrong, in 80 runs with 1.5 million recorded requests.** One added scenario broke A7, and the promises under "Still broken" do not hold.

    ./promise-check -seed 16300 -parallel 8

That took 485 s on 32 crowded cores, for 68 runs and 1,300,192 requests. It ends in 67 held, none broken and 7 not checked. Its three controls were noticed.
Nothing was left `not judged`, and nothing was run again. Writes resumed within 1.0 s of a leader's death, and a slow leader was replaced within 2.0 s.

Four more scenarios ran beside it, with seeds 16300 and 16301 and both sharing modes. They have the harness's load and checker, and are not in the repository.

| scenario | what it does | runs | broken |
|---|---|--:|---|
| A full leader behind a cut | It is low on space, and cut off from both standbys. They must serve within 30 s. The promise's 3 s was not required: they first wait 3.5 s by design. | 2 | none |
| The same, after a try in vain | For the first 20 s, only four acceptors take the standbys' writes. Then all seven do. | 2 | **A7, in both** |
| Cuts and bad disks | Random cuts between keepers, with hung and full disks and crashes, on one shard and on three. | 4 | none |
| Imports | Puts of 400 KB with deadlines of 25 s, half of them with Node's user agent, meet caps, stops, crashes and hung disks. Only the history and the recovery were judged. | 4 | none |

**What broke A7.** Since 0f445505, a keeper whose campaign was in vain [takes no gap of a full leader](bugs/a-full-leader-that-is-cut-off.md) until it hears of a term that has served. Behind a cut it never does.
So puts stayed refused for the 30 s and 60 s that were waited, though both standbys had room and reached every acceptor. Once they were restarted, they served within 2 s. Nothing was lost.

**After this check** that pause was given an end, which is the last change to the program. Its author then ran the same command with seed 16500: 67 held, none broken and 7 not checked, in 68 runs with 1,298,880 requests.
The scenario above passed once, with 110 s more to wait. Nobody else has tried to break that change.

## The first run, at f467125

**No write was lost and no answer was wrong, in 93 runs with 1.8 million recorded requests.** These runs broke no promise.
A trial by hand broke A16.

    ./promise-check -seed 15300 -parallel 8

| what ran | machine | runs | requests | broken |
|---|---|--:|--:|---|
| the command above, 481 s | 32 cores, half idle or more when looked at | 68 | 1,291,629 | none |
| six more scenarios, seeds 15300 and 15301 | the same, at the same time | 22 | 439,902 | none |
| three storms of random faults, seed 15300 | the same, at the same time | 3 | 45,070 | none |

The whole run ends in 67 held, none broken and 7 not checked. Its three controls were noticed. Nothing was left `not judged`, and none of it was run again.
Writes resumed within 0.9 s of a leader's death, a slow leader was replaced within 1.8 s, and the usual latency returned within 1.0 s.
No two acceptors had more than 0.43% of the sampled bytes in common.

| promises | verdict of these runs |
|---|---|
| D1 to D10, L1 to L11, W1 to W5, M1 to M3, A1 to A17 | held |
| S1 to S7, T1 to T3, H1, H2, H4, H5, O1 to O4, O6 to O8 | held |
| S8, S9, S10, T4, H3, O5, O9 | not checked |

### What was added

These aim at what changed since cb5532b. They have the harness's load and checker, and are not in the repository. Each of the six passed in both sharing modes.
The last column is one trial of the same scenario on a build from before the fixes.

| scenario | what it does | before the fixes |
|---|---|---|
| Old files | `apply` lifts a history of 2 s. Then one keeper or all are emptied or restored beside their first files, also with two acceptors, and after all ten were off. No old revision may go. | broke L7 and W2 |
| An old quota | The same, and `apply` also lifts a quota of 16 MiB. No put may be refused for space. | broke A5, L7, W1 and W2 |
| Edits that are not applied, in two scenarios | Every keeper's file is edited to a history of 2 s, and the same faults follow. In one, nothing was ever applied. | not run |
| Taken for dead | All keepers get `replace --old-is-dead`, and come back. By turns they are kept with `--cancel`, while one misses the `apply` and the abandoned ones start, or their successors start beside them. Then two machines crash. | not run |
| A healed standby | It is cut off, paused or killed while records are overwritten, and is read as it catches up, also as the leader dies. No request may meet a missing value. | passed |
| Storms | Random cuts, power cuts, wipes and restored disks, mixed with changes of tuning, shortages of space, `redeal`, `site-key change` and `replace`. They ran with `ssms` only. | not run |

The healed standby passed before its fix too, so it does not show that the bug is fixed. It only found nothing new.
Two more runs of "Taken for dead" ended early and are not counted: the script had drawn one machine twice for a crash of two. It was corrected, and passed with the same seeds.

### Found by hand

[The fix for a deleted working directory](bugs/a-deleted-working-directory.md) left one case open at f467125, and made it worse. Start each node like this, and then remove `sub`:

    mkdir sub && cd sub
    blindlog serve --config ../cluster.toml --node NAME

The absolute path still leads through `sub`, so all three keepers stopped, which breaks A16. Before that fix they served through the same trial of 6 s.
Keepers that were started with `--config cluster.toml` also stop now if their own folder is renamed. Each case was tried once, and the records were not read back afterwards.

The first has since been fixed, and its author saw the same trial pass. The repeat did not try it again. The second is a cost of the fix.

## Still broken

`held` means only that these scenarios did not break a promise. The [known issues](../docs/known-issues.md) need other recipes, and their tests were not run here.
To see one, run `go run ./isolated -v -only NAME` in `verify/`, with the name of its test.

| promise | broken by |
|---|---|
| W1 | W1: Python's clients can give one watch's events to another. The harness has only Go's. |
| L3 | L3: Node's `etcd3` and Python's `etcd3aio` send a write again, so it can be applied twice. |
| L11, and so D3 | Beyond the budget, a disk that is restored beside two wiped ones. [No fix can cover that](bugs/a-refill-on-a-guess.md#what-no-fix-can-cover). |
| L9 | L9: `keys_only` over shards, sorted by large values. |
| S7 | OP2 |
| A7, and so A6 | A7: a leader that is cut off from the better keepers stays if its disk crawls. So does one that is low on space, if they must be refilled, and for two minutes or more if they have campaigned in vain. |
| A11 | PC5, on a crowded machine |
| A12 | A12: a lasting overload of large writes on one connection, over slow links. |
| A17 | A17: disks whose last bytes or inodes something else takes, and many restarts without inodes. |
| W2 | W2 and CL13 |
| W5 | W5 |
| What operations.md says of `history_age`. L7 asks only that history lasts. | OP11 |

## Not checked

`./promise-check` leaves out S8, S9, S10, T4, H3, O5 and O9, and this check did not add them. At their full strength S8 and O9 do not hold, as the list's exceptions say.
S1 was checked on the disks and not on the wire. Stores held megabytes, and every client was Go's, so the fixes for Python's and Node's watches, and the header that Node's client reads, were not checked.
Nothing was added for the fixes to disks without inodes, full ports, `recover`'s report and its marks of branches, progress of watches over shards, or a keeper that is removed instead of replaced.
The weak points of [the first check](promise-check-1.md#where-this-check-is-weak) remain. Each whole run had one seed, and both seeds give a scenario the same sharing mode and tuning. So most ran in one mode.
