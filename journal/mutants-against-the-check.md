# The mutants, against the tests of `./check` alone

An independent check found twelve mutants that 1,500 seeds did not catch. Seeds change their course with the code, so a mutant that only a rare
seed catches is not held by `./check`. Another then tried the mutants of 63ed9be against only what `./check` runs: the test that
[the safeguards](../docs/safeguards.md) name, or else the `paxos` scripts and the first seeds. No fault of the product was found.

All 377 were tried, and all are now caught. So are the ten that were added up to 126f03f. The 377 were not tried again after 935449e changed `paxos`.

## New tests

Each passes, and was seen to fail with its mutant.

| mutant | test | before |
|---|---|---|
| `wait-for-every-share` | script `liar_withholds_a_share_that_is_not_needed` | No script caught it, nor 1,500 seeds. |
| `admit-at-commit-point` | script `admission_covers_slots_in_flight` | No script caught it, nor the first seeds. |
| `stale-desire` | `a_keeper_that_missed_a_move_does_not_take_it_back_when_it_leads` | No other story of moves caught it, nor 1,500 seeds. |
| `lead-from-a-hint` | `a_keeper_that_has_only_a_later_file_does_not_lead` | The first seeds missed it. |
| `recover-without-values` | `a_slot_whose_value_cannot_be_rebuilt_is_not_proposed_again` | No story of values caught it, nor the first seeds. |
| `campaign-though-outdone` | `a_keeper_that_is_far_behind_lets_its_turn_pass` | No story or seed of `./check` caught it. A keeper that is behind has come to defer for seven timeouts, which hid the rule. |

## Repaired

- `match-by-ballot` did not compile for the `paxos` tests, so a run stopped there unless a seed had caught it.
- `count-unadmitted-votes` also removed the rules for learners and joint steps. It now removes only its own, and `votes_die_with_their_incarnation` catches it.
- `retry-failed-shares` made a script spin for ever. The scripts' keeper now fails if it is offered the same bad shares twice.
- Two mutants were called `lead-without-values`, and one had no row. That one is now `lead-beside-a-whole-keeper`.

The other mutants that had lost their catcher were caught by tests that were already there, and the safeguards now name those.
The cold start with an old keeper's disk no longer catches `deal-the-trimmed`, though another story does.

## Those that no seed catches

- `wiped-is-suspect` and `count-damaged-votes` are slack. Within the budget, an acceptor that was
  wiped or holds a rotten share is already one of the two that may fail us. They matter beyond it.
- `keep-the-old-tail` is tidiness: the next write would displace the tail anyway.
- `trim-ahead-of-the-collector` needs a backlog of tens of megabytes.
- `answer-while-not-whole` is a second line of defence: no verified trim point leads there.
- `weightless-shares` and `unbounded-inflow` need a flood that lasts, and few seeds flood at all.
- `no-retained-log` and `retained-log-on-disk` need a keeper that starts over under sustained cleaning.
- `wait-for-an-orphan` only makes recovery wait, with one disk rolled back and two acceptors silent.
- `deal-the-trimmed` matters only once a share has moved between providers.
- `never-repeat-the-last` matters only if no further write comes.
- `unlocked-folder` and `unrevoked-certificate` belong to the drivers.
- `unpinned-chore` and `long-queue` were each found by one seed in 120,000.
