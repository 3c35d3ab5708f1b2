# Beyond the budget, two kinds of refill lost acknowledged writes

With more than two disks lost, the promise is to stop (L11). Both faults were left by the fix of [CS6](wiped-disks-that-were-half-refilled.md).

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

**What cannot be seen.** If a third disk is lost while two are half refilled, only one is empty. That looks like two restored disks and a wiped one, and restored disks [leave no proof](admission-and-cold-start.md#beyond-the-budget).

## What is still open

**How it showed.** As above, but the second leader also gives the slot to a sixth acceptor. Three now have it, so the refill of the wiped three begins. That leader and the sixth acceptor are then wiped too.
The third keeper served without the record, and `status` said that two more failures could be taken. That is four acceptors and two keepers lost, and two links cut. With the sixth acceptor spared, the record was there.

**Who found it.** A tester of the fixes to `paxos`, in four runs of four on real processes.

**Cause.** `Leader::is_needed_as_proof` gives up the proof once three acceptors hold the slot, with no margin. The last leader sees one empty disk, two shares and two doubted denials.
Four is less than a quorum, so `is_needed` frees the slot, though the latest opening lists it. By reading, one rotten share or a liar does the same as the fourth wipe.

**Proposed fix, not tried.** Put the proof where the refill carries it. A leader that recovered with more than two disks wiped says so in its opening, and `is_needed` then holds for every slot that such an opening lists.
That changes the opening's format and the rule for recovery, so it needs the model check, for which no time was left. It would not cover the case that cannot be seen, in which no leader ever sees three empty disks.

**A smaller change that was rejected.** The refill could wait for all acceptors that are not wiped. That only raises the number of losses that it takes, and one more acceptor that is down would then stop the log.

**Test.** `TestARefillThatIsCutShortByAFourthWipeLosesNoWrite` is expected to fail. It is marked as intermittent because its steps are timed, and a run that misses one loses nothing.
