# Beyond the budget, refills lost acknowledged writes

With more than two disks lost, the promise is to stop (L11). The first two faults were left by the fix of [CS6](wiped-disks-that-were-half-refilled.md).

**Who found them.** Its author had noted the first as a guess, and a reader asked about the second. Both were then staged.

## A deposed leader refilled five wiped acceptors

**How it showed.** A leader was frozen and cut off with two acceptors, while the others saved writes. The other five acceptors and both other keepers were wiped. The leader woke, heard every machine
and no rival, and refilled the five. Once they had restarted it served, and revisions went back. That happened in each of four runs on real processes.

**Cause.** It took the other keepers' word that they had committed no more than it had. A keeper that has restarted may have forgotten that.

**Fix.** Each heartbeat carries a number that the keeper draws at its start. The leader refills five or more only if a round has confirmed its ballot since it first heard each of those numbers.
No later term existed when that round began, so any later one ran in a process that is still up and tells of its commits. No clock is involved. The model still lacks this exception, which needs five wiped disks.

**Tests.** `TestADeposedLeaderRefillsNobodyBesideKeepersThatHaveRestarted`, the simulator's `five_wiped_acceptors_are_refilled_only_if_every_keeper_has_stayed_up`, and the mutant `refill-beside-a-new-keeper`.

**Cost.** Up to ten bytes in each heartbeat. If five disks are lost and any keeper restarts too, the cluster now stops until disks are restored, even if there was no later term.

## A refill of three was cut short

**How it showed.** A slot is acknowledged, its leader is lost before anyone hears of the commit, and three of its five holders are wiped. The next leader recovers it from a copy,
sends the three their first shares, and is lost too. They no longer look wiped, so a third leader counted two holders and two doubted denials, and dropped the slot. This was seen in a script.

**Cause.** The refill destroyed the proof of the loss before anything had taken its place. Slots that are known to be committed were safe, since every Accept says so.

**Fix.** While more disks are wiped than the budget allows, and a recovered slot is not known to be committed, they stay empty until three other acceptors have all that was recovered (`Leader::is_needed_as_proof`).
A later leader then rebuilds the slot or waits. This only delays messages.

**Tests.** The script `beyond_the_budget_a_refill_is_cut_short`, and the mutant `refill-the-proof`.

**Cost.** Beyond the budget, a new leader's refill waits for three of the other acceptors to catch up.

## A refill met one more wipe

**How it showed.** As above, but the second leader also gives the slot to a sixth acceptor. Three now have it, so the refill of the wiped three begins. That leader and the sixth acceptor are then wiped too.
The third keeper served without the record, and `status` said that two more failures could be taken. A third wipe beside two half refilled disks did the same, and there no leader ever sees three empty disks.

**Who found it.** A tester of the fixes to `paxos`, in four runs of four on real processes. The second case was known, and was thought to be beyond any fix.

**Cause.** An empty disk was the only proof of a wipe, and a refill's first share erased it. Delaying the refill only moved that moment.

**Fix.** The disk keeps the proof. An acceptor that holds nothing, and is named as a veteran in the Accept that brings an opening, stores that opening's end as `HardState::refill_end`.
Until its log reaches there, its promises say so, and recovery counts its denial of an earlier slot as a certain loss, as it does an empty disk's. If it has lost a vote for a later slot, the same Accept says that this is committed.
So an acceptor that voted for a slot either holds it, is silent, is empty or says this, however many are wiped. The delay above stays, as a second line of defence.

**Within the budget** nothing changes. An acceptor says this only between a wipe and its admission, when it takes a place in the budget anyway. One that is filled for the first time is no veteran, and says nothing,
unless liars have named it from [an earlier life](a-second-life.md), which already made its empty disk pass for a wiped one. A replacement says it too, since its number is a veteran, but recovery leaves incoming acceptors out.
A liar that says it counts as one loss, which it already could by withholding a share that it claims.

**The fix that had been proposed** was for a leader that sees three empty disks to say so in its opening. That misses the second case, and would wait for a listed slot that no acceptor ever had.

**Tests.** `TestARefillThatIsCutShortByAFourthWipeLosesNoWrite` and `TestAThirdWipeBesideTwoHalfRefilledDisksLosesNoWrite`. The scripts `beyond_the_budget_a_refill_meets_a_fourth_wipe`,
`beyond_the_budget_a_wipe_follows_two_half_refills` and `half_refilled_disks_stop_nothing_within_the_budget`. The mutants `forget-the-refill`, `refill-a-latecomer` and `refill-without-end`. Liars have a new lie, `FalseRefill`.

**Cost.** A field in the hard state and in the promise. An acceptor that is catching up when the membership changes is admitted only once it has all that the new opening lists.

## A leader that knew of no commit filled wiped disks

**How it showed.** The model now has `--wipes`, which wipes disks whatever the budget. On one of its first walks, a leader was deposed before the log's first commit, and later gave a wiped disk a share.
It knew no veterans, so the disk looked merely old, and a second wipe lost a slot.

**Cause.** The rule of [CS6](wiped-disks-that-were-half-refilled.md), that an empty disk gets nothing until it is confirmed, held only once the leader knew of a commit.

**Fix.** It always holds. An acceptor that misses a first leader's election gets its first Accept one round later.

**Tests.** The script `beyond_the_budget_a_first_leader_fills_nobody`, the mutant `fill-before-the-first-commit`, and the model's `beyond_the_budget_no_wipes_make_recovery_miss_a_slot`. It was not staged on real processes.

## What no fix can cover

A disk that is *restored* keeps no proof. Take two runs in which a slot is secured, the keepers that had it are lost, and acceptors 1 and 2 are wiped.
In the first, the slot reached 1 to 5 and was acknowledged, and 3 is put back from an image taken just before. In the second it reached only 4 and 5, and 3 merely restarts.
Every disk has the same bytes in both. The second is within the budget and the slot cannot be rebuilt, so the log must go on without it. Then it does in the first too. A liar can play the part of 3.

`TestTwoWipesBesideARestoredDiskLoseNoWrite` stages the first run, and is expected to fail. Its steps are timed, so it is marked as intermittent.

## The model and the simulator

`--wipes N` lets acceptors come back empty whatever the budget, and checks only that no slot changes or is missed. It needs walks, since a search leaves out the names of veterans.
With `--terms 3 --writes 2 --aided`, nothing was broken on 1,500 walks of `--wipes 2`, on 4,000 of `--wipes 4`, or on 600 of that with seven acceptors.
With `--wipes 2`, walk 1005 loses a slot `--without remembered-refills`, and walk 328 `--without named-voters`. The searches in the tests all pass; the longer ones were not run again.

A search with moves now gives an empty newcomer the round that confirms it. Before, it could fill one only while nothing was committed.

The simulator never exceeds the budget, so it can only show that nothing was harmed there. From seed 73,005,000 on, it passed 1,000 seeds with no flag, 2,700 with `--liars`, 1,400 with `--liars --second-life`,
and 500 each of `--seating moving` with and without liars.

**Changed test.** The new lies change every lying seed's course. `acceptors_lie_and_every_promise_is_kept` now runs 610 seeds and not 410, so that one of them still reaches `declare-lost`.
