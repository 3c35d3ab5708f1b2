# Model-checking the real code

## The problem

Recovery and admission go wrong only in rare interleavings of two leaders and a restored disk. A
separate specification would check a description of the protocol, and we had just found three bugs
by reading the code, none of them in the design. So `crates/model` gives `stateright` the real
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

## What was exhausted

Nothing was broken at any size below. `cargo run --release -p model -- <flags>`, at `93e2520`, on a
busy 32-core VM. Without flags: n = 4, t = 2, quorums of 3, two terms that propose a slot each, and
one acceptor that comes back empty or with any disk it ever had. The tests run the two marked ✓.

| flags | states | CPU |
|---|---|---|
| none ✓ | 1,418,875 | 40 s |
| `--restores 2` (in turn) | 60,876,090 | 34 min, 1.2 GB |
| `--restores 0 --terms 3` | 194,318 | 6 s |
| `--restores 0 --writes 2` | 338,533 | 14 s |
| `--restores 0 --restarts 1` | 266,593 | 8 s |
| `--restores 0 --cold` | 644,565 | 18 s |
| `--prepare-quorum 4` | 64,065 | 2 s |
| `--acceptors 3 --prepare-quorum 2 --cold` | 2,207,003 | 48 s |
| `--acceptors 3 --prepare-quorum 2 --terms 3` | 9,825,027 | 4 min |
| `--acceptors 5 --threshold 3 --prepare-quorum 4 --accept-quorum 4` | 2,892,863 | 2 min |
| `--acceptors 7 --threshold 3 --prepare-quorum 5 --accept-quorum 5 --restores 0` ✓ | 17,764 | 3 s |

In every state, a committed slot has kept its dealing and t shares, and no stale read is confirmed.
One more leader is also tried there, with every quorum: it must find each committed slot or wait,
and with all acceptors it must commit. Seven acceptors with a lost disk were stopped, unfinished,
after four minutes on three threads.

## That it can fail

The tests defeat four safeguards from outside (`--without`), and each gives a counterexample. We
also edited the source, one rule at a time, and ran the stories in `crates/paxos/tests/scripts` and
the model. A dash means that the model was not run, mostly because it lacks that feature.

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

- Trimming, rot, forged shares, torn writes, timeouts, elections, and more than one lost disk at once.
- Delayed, repeated or reordered messages, except as a step taken later or never. A leader hears of
  no refusal, and ends a session only to open one with a newer incarnation.
- The keeper. Its part is played by 200 lines that always start empty; standbys, and the rule that
  a new leader serves nothing until its first slot commits, are assumed and not checked.
- States are known by a 64-bit hash: at 61 million, about one chance in 10,000 of any collision.
  That the essence and the larger steps lose nothing is an argument, not a proof.
