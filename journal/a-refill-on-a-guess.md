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
