# The last long runs

All on one crowded machine of 32 cores, so they say nothing of times. **No run lost a write or gave a wrong answer.** They are smaller than was planned, and most came before the last fixes.

## The campaign

    cd verify
    go run ./campaign -seed 41 -soak 100
    go run ./campaign -seed 42 -soak 60 -shards 4

| shards | build | rounds that passed | faults | requests |
|--:|---|--:|--:|--:|
| 1 | cb5532b | 117 | 1,050 | 6,793,124 |
| 1 | with the last fixes, or all but one | 8 | 56 | 3,435,492 |
| 4 | cb5532b | 38 | 629 | 1,584,244 |
| 4 | with the last fixes | 11 | 147 | 472,079 |

At cb5532b, rounds failed for two causes. Each passed with its seed once that was put right, which is the later build's rows.

- `values-soak/0` had [a wrong check](tests-that-failed-now-and-then.md#the-campaigns-values-soak0).
- The campaign's working directory was deleted while it ran. That [ended the keepers](bugs/a-deleted-working-directory.md) of three rounds, which was a bug, and kept all later rounds from starting.

The second command was stopped before its rounds about values and crowds, which do not depend on `-shards`.

## Seeds

At a338fa8, 39,000 new seeds passed, about a quarter each with liars, moves, both and neither. They began at 80,000,000 and 81,000,000.
Before the very last change to `keeper`, 19,400 more passed, from 90,000,000 on.
Of the first, one more [failed](tests-that-failed-now-and-then.md#seed-81014240-with-moves), by a fault of the simulator's operator. **The planned million was not run**: it takes about a hundred core-hours.

## Mutants

At a338fa8, the 114 mutants of `paxos` and the six newest were each caught by a test of `./check`. The other 273 were last run [before the last fixes](mutants-against-the-check.md).

## Not run

The long searches of the model since the last change to `paxos`, LG1 at 15 million records, the times of restarts, systemd itself, and `./check` on two cores or three times in a row.
