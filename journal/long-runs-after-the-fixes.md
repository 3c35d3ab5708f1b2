# The long runs, after the fixes of 0.3.0

All on one machine of 32 cores with a load of 100 to 300, so they say nothing of times. **No run lost a write or gave a wrong answer.** Unless a line says otherwise, the build is 542e491c, which lacks the third round of fixes.

## The campaign, with request ids

    cd verify
    go run ./campaign -ids -seed 51 -parallel 2
    go run ./campaign -ids -seed 52 -shards 4 -soak 60 -parallel 2

| shards | rounds | failed | faults | requests |
|--:|--:|--:|--:|--:|
| 1 | 133 | 0 | 1,206 | 9,949,267 |
| 4 | 143 | 1 | 1,275 | 11,266,502 |

`stuck-shard/0` failed as it did [before](promise-check-9.md#why-stuck-shard0-failed-twice), which is K183. A shard with a quorum gave 196 answers in a row beside the flood, and the round's 90 s ran out. The load was about 250.
On 3ce4d0e7 it passed its one further run, as did the rounds of backups, erasure and the audit trail with four shards.

## Every mutant

All 607 ran, with 600 seeds for those that name no test. 603 were caught.

| mutant | why it was not | now |
|---|---|---|
| `purge-without-a-second-look` | It named a test file as its crate. | Mended |
| `old-id-that-looks-new` | It no longer compiled. The dry run only looks whether a patch applies. | Mended |
| `burdened-standby-relays` | Its story's bound was too low to notice. | The bound is 1,170, not 1,000. |
| `entries-without-values` | Only a rare seed caught it, and the simulator's tests ran out of time. | `an_uncommitted_entry_comes_back_only_with_its_values` |

Those four, and the 17 that later fixes had added or changed by then, were then caught on builds with those fixes. `starvation-goes-round` survived once, and has a test of its rule since.
The others did not run again, though the fixes change the course of every seed.

## The model

| flags | result |
|---|---|
| `--liars 1 --lone-terms 2` | Nothing broken |
| `--spares 1 --steps 3 --terms 1 --lone-terms 1` | Nothing broken |
| `--liars 1 --terms 3` | Nothing broken |
| `--restores 1 --terms 1 --repairs 1 --restarts 1 --lone-terms 1` | Only [the known wait](bugs/a-wiped-latecomer.md#the-cost-as-the-model-sees-it), K137 |

`--liars 1 --restarts 1 --aided` was stopped unfinished. With seven acceptors, on 3ce4d0e7, `--liars 2` (978,818 states) and `--aided --lone-terms 1` (2,829,542) broke nothing. The longer searches with seven were not reached.

## Seeds

In batches of 1,000, in turn with no flags, liars, moves, both, ids, and liars with a second life and ids.

| build | from | passed | failed |
|---|--:|--:|---|
| 542e491c | 3,000,000 | 23,000 | |
| 15f14584 | 4,000,000 | 11,000 | 4009847, which showed [a bug that a fix had caused](bugs/a-liar-paused-a-redeal.md) |
| ba39ba2d | 5,000,000 | 8,000 | |
| 3ce4d0e7 | 6,000,000 | 23,000 | |

They had only the time that other work left. With the last fixes of `keeper`, 1,200 more passed from 6,000,000, and 800 from 7,000,000 once TV1 and TV3 were fixed too.
