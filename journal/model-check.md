# Model-checking the real code

## The problem

Recovery and admission go wrong only in rare interleavings of two leaders and a restored disk. A
separate specification would check a description of the protocol, and we had just found three bugs
by reading the code, none of them in the design. So `crates/testing/model` gives `stateright` the real
`Leader` and `Acceptor`. The difficulty is that they remember too much for a search to end.

## What made it finite, then small

A step is one request, its writes and its reply. States are compared by an *essence* that drops
counters and names, so acceptors are interchangeable and rounds matter only in their order. Counts
for two terms and one lost disk, as each reduction was added:

| | n = 3 | n = 4 |
|---|---|---|
| Essence alone | 468,535 | not done in 60 s |
| A round of phase 1 is one step, since an answer would have been the same earlier | 303,009 | not done in 40 s |
| Restore from the disk's history, not from a backup step; no commit point in heartbeats | 158,533 | 2,238,830 |
| An Accept by tag that changes nothing is no step of its own | 81,160 | 1,364,864 |

## Adding liars

A liar that is a second acceptor with switches would square the states. Ours has no state: it knows
everything that was ever signed, and we asked which of its replies can matter (`src/lies.rs`).

- A signed statement teaches the same whoever relays it. So a replay or a forgery is a step of its
  own, after which the liar hangs up.
- In recovery a liar denies a slot, withholds it, omits it, forges it, or hands over a true share.
  The liars' promises, one round and as much recovery as they allow are one step.
- After recovery, liars say yes to every leader at once, and store nothing. Their silence is tried
  in the next part.

Two liars then leave five honest acceptors to tell apart, and the real layout has fewer states with
them than without. The cost moved into the steps: 26 for each state, against 10.

**Progress** is checked one term past the search (`src/outlook.rs`). From every state, a new leader is
tried with each set of acceptors in reach, each pair of lies, each replay, and one honest acceptor
that promises late. It runs alone, with keepers' copies, and after each declaration of lost acceptors
that an operator would be right to make. It must never lose a committed slot, and:

| when | it must |
|---|---|
| Five honest acceptors are in reach, and keepers have their copies | open its term and commit |
| Down, lying and rolled back are two in all | rebuild every committed slot from shares alone |
| The same, and it waits for a slot that was never committed | name acceptors whose loss, once declared, ends the wait |
| Everyone answers all that is asked | open its term with no help |

Without copies it does wait, with one crash or with one liar: a test requires that state.

The first port had 212,811 states for seven acceptors, where there had been 17,764. We blamed the
recoveries that now wait, and pruning them saved 424. The cause was in the model: its heartbeats
carried blank watermarks, which replaced equal signed ones, and that doubled each acceptor's states.

## Adding changes of membership

`--spares` adds machines that may take over share 1 or 2, and `--steps` bounds the changes. The real
`membership::next_step` chooses each step. The administrator may want any table at any moment, and the
newcomer may always seem silent or overdue, so moves are also cancelled and begun again. A slot may be proposed
under any step. A candidate begins from the founders or from any opening that was ever signed. An
acceptor may hear at any time of an established opening that omits it, and then stays up. The liar
is a bystander, the one that leaves, or the newcomer (`--liar-is`).

Everything above is checked as before, with the crashes counted among all machines, spares included.
Two properties are new:

- Each opening's membership is at most one step on from the last established one before it. So there is no fork.
- No share goes to a machine that had left before the leader's phase 1, unless it is asked for again.

With the steps of the other searches, one change and two terms did not end in 40 s. The two holders of a
share are not interchangeable, and each acceptor may have any of the openings. So a search with moves
is *coarse*. Phase 1 is one step, since an earlier promise would only have kept the old leader out for
longer. Admission follows an Accept at once. Acceptors are told no commit point before a trim. Liars
hide openings and lie about slots, but replay no watermarks and forge no signatures. Walks keep the fine steps and all the lies.

With `--terms 1`, one leader makes the changes, and the next is tried from every state, as far as its
first commit. Only with two terms or more does a second leader take steps of its own, or overlap with the first.

## What it found

**Two liars could stop the log with no other fault.** Recovery asked only the round with the most
answers. The liars answered the round before the last honest promise, and no later one, so six
witnesses always beat the five honest ones, and the fifth counted as silent. With two forged shares
of a slot that nobody had proposed, no keeper's copy could help. Now any quorum of witnesses can rule
a slot out, and a share counts whoever sent it (`390f24f`).

That was found while listing what a liar can say, before the search ran. Put back, it breaks two of
the rules above within 1,526 states. One liar cannot do it, because its round only ties with the
honest one, so the four-acceptor layout would never have shown it. Stories:
`liars_cannot_shut_out_a_latecomer` and `liars_cannot_hide_a_latecomers_share`.

The search itself has found nothing else, with moves or without.

When memberships came, the same sizes grew two hundredfold and did not end. The protocol was not at fault:
an acceptor is now admitted only once it has the opening, so the searches began with nobody proven.
They now assert where they begin.

Walks with moves broke two properties, both through faults of the model. A step made keepers forget their
copies too soon. And a machine that one leader had asked for again still counted as departed for its rival.

## What was exhausted

Nothing was broken at any size below. `cargo run --release -p model -- <flags>`, at `6e9bcee`, on a
busy 32-core VM. Without flags: n = 4, t = 2, quorums of 3, two terms that propose a slot each, and no
fault. *Seven* stands for `--acceptors 7 --threshold 3 --prepare-quorum 5 --accept-quorum 5`. The tests
run those marked ✓.

| flags | states | CPU |
|---|---|---|
| `--restores 1` ✓ | 2,159,454 | 59 s |
| `--liars 1 --terms 3` ✓ | 275,333 | 35 s |
| `--liars 1 --trims 1 --aided` ✓ | 1,507 | 1 s |
| `--liars 1 --restarts 1 --aided` | 151,192 | 10 s |
| `--liars 1 --cold --aided` | 203,093 | 14 s |
| `--acceptors 5 --threshold 3 --prepare-quorum 4 --accept-quorum 4 --liars 1 --trims 1 --aided` | 4,378 | 1 s |
| *seven* `--aided` ✓ | 28,846 | 2 s |
| *seven* `--liars 2` ✓ | 11,522 | 13 s |
| *seven* `--liars 2 --trims 1 --aided` | 74,731 | 39 s |

`--liars 1 --writes 2 --trims 1 --aided` was stopped, unfinished, after two minutes of CPU.
`--restores 2` had 60,876,090 states before statements were signed, and has not been run since.

A liar together with a lost disk needs a budget of two, and so seven acceptors. That is too large to
exhaust, and is only walked at random, with `--walks`. Walks also leave nothing out of heartbeats.
They are slow, because nearly every state needs its successors tried afresh. So far:

| flags | walks | CPU |
|---|---|---|
| *seven* `--liars 1 --restores 2 --restarts 1 --terms 3 --trims 1 --aided` | 40 | 32 s |
| `--restores 3 --restarts 2 --terms 4 --writes 2 --trims 2 --aided` | 2,000 | 15 s |

### With values

Each slot creates one value, and a backfill of one slot is a step. A committed value must keep its quorum after its
slot is trimmed, and outside its gap an acceptor must hold each trimmed slot's own fragment. The counts are from just before and after that change:

| flags | before | after |
|---|---|---|
| `--liars 1 --terms 3` | 315,158 | 315,158 |
| `--spares 1 --steps 3 --terms 1` | 18,671 | 18,671 |
| `--liars 1 --trims 1 --aided` | stuck | 2,101 |
| `--acceptors 5 --threshold 3 --prepare-quorum 4 --accept-quorum 4 --liars 1 --trims 1 --aided` | stuck | 5,950 |

So values cost no state until a trim. We had feared that a leader without backfill would silently shrink the search.
It did not go unnoticed: the check of progress failed at once, with a term that could never commit.

### With moves

On 8-core VMs. *Move* stands for `--spares 1 --steps 3`. `--no-outlook` tries no successor, and so checks
safety alone. With these, the tests take about seven minutes of CPU, and two minutes on 8 cores. The rows above
were not measured again.

| flags | states | CPU |
|---|---|---|
| *move* `--terms 1` ✓ | 18,671 | 6 s |
| *move* `--terms 1 --liars 1` ✓ | 9,233 | 10 s |
| the same, `--liar-is leaver` ✓ and `newcomer` ✓ | 4,060 and 4,285 | 4 s each |
| `--spares 1 --steps 4 --terms 1 --liars 1` | 30,022 | 33 s |
| *move* `--terms 1 --liars 1 --writes 2 --trims 1` | 379,285 | 249 s |
| *move* `--terms 1 --restores 1` | 494,715 | 112 s |
| *move* `--liars 1 --liar-is leaver --no-outlook`, two overlapping leaders | 14,755,312 | 718 s |
| *seven move* `--terms 1 --no-outlook` | 193,482 | 15 s |
| *seven move* `--terms 1 --liars 2` | 76,535 | 342 s |

With two leaders and a lying bystander, the search had not ended after nine minutes on four threads. So
overlapping leaders are mostly walked. *Many* stands for `--spares 2 --steps 8 --terms 4 --writes 2
--trims 1 --aided`. The tests take 500 walks of the first row, and 500 of the third with a bystander.

| flags | walks | CPU |
|---|---|---|
| *many* `--restores 3 --restarts 1 --no-outlook` | 40,000 | 209 s |
| the same, with successors | 200 | 216 s |
| *many* `--liars 1 --no-outlook`, in each of the three parts | 3 × 15,000 | 262 s |
| `--spares 1 --steps 5 --terms 3 --trims 1 --aided --liars 1`, likewise | 3 × 200 | 363 s |
| *seven many* `--liars 2 --no-outlook` | 5,000 | 73 s |
| *seven many* `--liars 1 --restores 2 --no-outlook` | 10,000 | 80 s |

## That it can fail

The tests defeat twenty-four safeguards from outside (`--without`; see `src/rule.rs`), and each gives a
counterexample.

| defeated | what the model finds | story |
|---|---|---|
| The signature on an opening | slot committed twice | `liar_forges_an_opening` |
| The signature on watermarks | a keeper starts over | `liar_forges_a_trim_point`, `liar_cannot_pass_on_an_uncommitted_trim` |
| The signature on a ballot | a leader gives way to nobody | `liar_forges_a_ballot` |
| One key for all keepers | an honest acceptor is named | |
| The latest opening wins | slot missed | `latest_opening_wins`, `liars_replay_an_old_opening` |
| Statements name their life | slot missed | `earlier_life_is_not_believed` |
| A later term's commit point is not ours | slot committed twice, with three terms | `a_liar_relays_a_later_leaders_commit` |
| Doubted denials | slot committed twice | `denials_are_doubted`, `declare_lost` |
| The seal | slot committed twice | `forged_share` |
| Confirming a read; by five and not four | stale read, for each | `reads`, `liars_vote_for_two_leaders` |
| Admission | slot missed; with two lost disks in turn, slot committed twice and stale read | `admission` |
| Admission by a full count, not one fewer | slot missed, at n = 4 | `liar_helps_to_admit_nobody` |
| The second round | slot missed, and slot committed twice, with two lost disks in turn | `forgotten_promise` |
| Keepers' copies; keeping them until a term is established | recovery waits, for each | `keepers_copy_ends_the_wait` |
| The budget | shares lost | `beyond_the_budget_*` |
| The joint step | slot missed; slot committed twice | `move` |
| A new leader's first step waits until its term is established | a fork; after 28,000 walks, which the tests do not take, slot committed twice | `move_survives_its_leaders` |
| A vote counts only with the current opening | slot missed | `vote_counts_only_with_the_current_opening` |
| A candidate follows a later membership | slot committed twice, stale read, a fork, a share for a former holder | `restored_keeper_cannot_use_a_replaced_acceptor`, `liars_cannot_hide_a_step` |
| A retired acceptor keeps its opening | slot missed | `retired_acceptor_sends_a_stale_keeper_onward` |
| An acceptor with a gap does not vote | a value loses its quorum, after a lost disk or a move | `gap_is_no_vote` |
| One that skips drops the fragments that it cannot verify | a fragment of a dealing that lost passes for the value | `uncommitted_suffix_below_the_trim_point` |

Now that every denial is doubted, one lost disk does no more harm than a liar. What admission and the
second round add is that another disk may be lost after it.

Before statements were signed, at `93e2520`, we also edited the source, one rule at a time, and ran the
stories and the model. A dash means that the model was not run, mostly because it lacked that feature.
[The mutants](../docs/safeguards.md) do the same for today's code.

| rule removed | a story that fails | the model |
|---|---|---|
| Refuse a lower ballot | `failover` | shares lost |
| Acknowledge the matched prefix, not the length | `only_the_matched_prefix_counts` | shares lost |
| Stamp only matched slots | the same | slot missed, with three terms |
| No truncation after a repeated prefix | `repeated_accept_keeps_the_rest` | **not caught**: no duplicates |
| Keep slots above a trim point | `trim` | - |
| Match by dealing, not by ballot | `dealing_is_for_life` | slot missed |
| Take the highest accepted ballot | `latest_opening_wins` | slot missed |
| Count the silent; count the unproven | `slot_waits_for_more_answers` | slot missed, for each |
| Damaged is not absent | `damaged_is_not_absent` | - |
| Certain losses count in full | `beyond_the_budget_*` | - |
| Only a disk that held something is wiped | `never_filled_is_not_wiped` | - |
| Stop at a broken chain | `recovery_stops_at_a_broken_chain` | an assertion, with two writes |
| Take the highest trim point | `promises_carry_the_trim_point` | - |
| The second round | `forgotten_promise` | slot committed twice (`--without`) |
| Confirm before admitting; the discount there | `deposed_leader_admits_nobody` | slot missed, for each |
| Count only those present at one moment | `disks_rolled_back_in_turn` | slot committed twice, with two restores |
| Catch up before voting | `admission` | slot missed |
| Forget a dead incarnation's votes | `votes_die_with_their_incarnation` | - |
| Ignore a dead incarnation's promise | `promise_of_a_dead_incarnation` | - |
| A damaged share is no vote | `damaged_share_is_no_vote` | - |
| Only proven acceptors confirm a read | `reads` | stale read |
| Never end below a commit heard of | `keeper_trusts_its_own_log` | - |
| A commit heard of commits nothing | `later_leaders_commit_is_not_ours` | - |

"Present at one moment" was a real bug, fixed in `83f35a9`. Putting it back costs the search 10.7
million states at n = 4 with two restores, so the size that the tests run would have missed it. We
had guessed that n = 3 would do as a cheap stand-in. It caught neither that nor the stamping rule:
with q2 = 3 every commit needs everyone, and too little can go wrong.

## What it does not cover

- Releases: no value dies. The `release` stories cover those. And a leader is given the values that it backfills.
- Rot, torn writes, timeouts, elections, challenges, and the bound on a recovery's memory.
- Exhaustively: a liar together with a lost disk, two lost disks at once, seven acceptors over more
  than two terms and the one after, and liars with more than one write a term.
- A liar that turns honest, or acknowledges late. Liars never claim damage or an empty disk: we argue
  that those count like an omitted share, or like silence.
- Delayed, repeated or reordered messages, except as a step taken later or never. A leader hears of
  no honest refusal, and a search drops each round of phase 1 that recovers nothing.
- Watermarks in heartbeats, and the list of veterans, except on walks.
- The keeper. Its part is played by `src/term.rs`, and it always starts empty. That a standby has each
  batch first, and that a new leader serves nothing until its first slot commits, are assumed.
  So is that a copy outlasts a trim, until a later opening is established.
- Of moves: keepers' places, the configuration and its history of share numbers, and `clean_since`. A
  former member counts against the budget for good, as [the threat model](../docs/threat-model.md)
  requires. `beyond_the_budget_a_former_member_forgets` shows what happens otherwise.
- States are known by a 64-bit hash: at 2 million, about one chance in ten million of any collision.
  That the essence, the larger steps and the choice of lies lose nothing is an argument, not a proof.
