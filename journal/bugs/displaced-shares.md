# SL2: one term dropped a secured slot, and the next recovered it

**How it showed.** Five shares secure a slot that no standby has, and one acceptor hears so. A second leader does not, and drops the slot. Its opening reaches two holders.
The first keeper leads again, hears nothing of that term, recovers the slot, opens, and is lost with a third holder. Two shares were left, and the log waited with two machines down.

**Who found it.** A walk of the model, after [the `secured` watermark](../stranded-slot.md) was built.

**Cause.** An acceptor dropped shares on an opening that was not yet established, and so could still be overruled.

**Fix.** Shares that lie past the end of a new opening's log are now *displaced*: no votes, but kept, named in the hard state and in each promise, and fetched like any others.
A later opening that lists them makes them votes again, by tag. They go when the term's first share comes, or the word that it has committed a slot of its own.
A keeper deals only once its term is established, so by then every later leader will find that term. For the same reason one dealing is all that can be displaced and still be needed.

The rules for commit and for what recovery may drop are as they were. A displaced share can only turn a denial into a holder, and so never frees a slot.

**Simpler cures that do not work.** The last leader cannot rule the slot out, since it sees what it would see had two liars helped to commit it. If the second leader kept
every slot that it could rebuild, an unsecured slot with three shares would be bound, which is the first SL2 again. If it kept only a copy, one liar could withhold the third share.

**Tests.** In the simulator, `a_slot_that_one_term_dropped_and_the_next_recovered_outlives_that_leader_and_an_acceptor` waits for ever without the fix.
The scripts are `secured_slot_is_dropped_and_then_recovered` and `displaced_shares_go_once_the_term_has_dealt`, and `acceptor` has four tests with power cuts, rot and two dealings.
The mutants are `drop-the-displaced`, `hide-the-displaced`, `displaced-stay-displaced`, `cut-the-displaced`, `release-among-the-displaced` and `displace-two-dealings`.
On real processes, `TestASlotThatOneTermDroppedAndTheNextRecoveredStopsNothing` stages the three terms, and stalls on 8c47cc8. A tester of this fix wrote it.

**Changed tests.** An opening alone no longer truncates. So the tests of torn truncations now send it together with the term's first share, and the checks of what a disk holds include displaced shares.
`no_opening_leaves_before_a_keeper_has_synced_what_it_lists` now also asserts what its name says, since the stall that it looked for has a second cure.

**Cost.** A field in the hard state and in the promise. An acceptor that held a dropped slot writes its hard state once more, with the new term's first share, and has that room back one round later.

## The model

The model's terms propose without waiting to be established, which is harder on safety, and there the stall is still excused. With `--patient` they wait as keepers do, and nothing is excused.
Under `drop-the-displaced`, the first search below finds the stall after 1.7 million states.

Reading it showed a gap: with `--cold`, a term that began a life waited to be established, and was then never offered a write. It is now.

Nothing was broken in these searches, `cargo run --release -p model -- <flags>`. Some had never been finished.
*Seven* stands for `--acceptors 7 --threshold 3 --prepare-quorum 5 --accept-quorum 5`.

| flags | states |
|---|--:|
| `--patient --terms 3 --lone-terms 3` | 4,538,182 |
| `--patient --terms 3 --lone-terms 3 --liars 1` | 7,664,444 |
| *seven* `--liars 2` | 978,306 |
| `--liars 1 --terms 3` | 1,658,171 |
| `--cold` | 4,342,364 |
| `--cold --liars 1` | 8,703,493 |
| `--writes 2 --lone-terms 1` | 22,035,305 |
| *seven* `--liars 2 --trims 1 --no-outlook` | 2,015,767 |
| `--restarts 1 --lone-terms 2` | **unfinished** at 45,442,425 |
| *seven* `--liars 2 --lone-terms 1` | **unfinished** at 7,939,455 |
| *seven* `--repairs 1 --restarts 1 --lone-terms 1` | **unfinished** at 18,984,120 |

The last three were stopped after an hour of CPU each. None took more than 600 MB. All ran before the [rule for refills beyond the budget](a-refill-on-a-guess.md), which no search within the budget reaches.

## The simulator

From seed 70,002,000, it passed 3,000 seeds each with no flag, `--liars`, `--seating moving` and `--liars --second-life`, and 4,000 with `--liars --seating moving`.
A displaced share seldom becomes a vote again there: in one of those 16,000 seeds. So that path rests on the model and on the tests above.

An earlier run failed at seed 70,000,059 of `--seating moving`, by a fault of the oracle: it took a disk for whole again though it had itself rotted a displaced share there. It now looks at those too.

At first no liar forged the displaced part of a promise. The lie `FalseDisplaced` now does, with any term's dealing and any end. [The seeds](a-refill-on-a-guess.md#the-model-and-the-simulator) that ran with it found nothing.

## A full acceptor turned away the share that would free its room (A17)

**How it showed.** A leader was lost with 1.2 MB of shares on two acceptors only, and a third acceptor went down. The two then had room without those shares, and none with them.
The next leader dropped the slots, and no read worked. Before shares were displaced, reads went on. Nothing was lost.

**Who found it.** A tester of the fixes to `paxos`.

**Cause.** The opening used to free that room. Now the term's first share does, or the word of its commit. A full acceptor shed that share before the rules saw it, and the commit needed its vote.

**Fix.** None of its own: a full acceptor now [gives its last room to a term's first share](reads-on-disks-that-others-filled.md), within the limits named there. Displaced shares are dropped before that share is written.

**Test.** `a_disk_that_displaced_shares_keep_full_takes_the_share_that_drops_them` fails without that change.
