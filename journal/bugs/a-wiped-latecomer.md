# CS5: three wiped acceptors still made the cluster guess, if one had joined late

**How it showed.** A cluster began without acceptor 7. Acceptors 5 and 6 and a standby went down, 7 started, and writes went on. Then all were killed, and 3, 4 and 7 were wiped.
With acceptors 3 to 7, that standby served from its old log, without some 190 acknowledged writes. That is beyond the budget, where the promise is to stop (L11).

**Who found it.** A tester of the core.

**Cause.** [Two empty disks](five-empty-acceptors.md) were taken never to have held anything, unless a witness named them. But 5 and 6 knew nothing of the time after 7 joined.

**Fix.** If more than two are empty, and fewer than three in reach hold anything, every empty one counts as wiped (`Leader::never_filled_max`). Three that hold something include one of every quorum.
Crashes alone leave at most two empty, so they never meet the rule. The tester proposed to ask for six witnesses, which would still guess if two had joined late and four were wiped.

**Tests.** `TestThreeWipedAcceptorsStopTheLogThoughOneJoinedLate` and the script `beyond_the_budget_a_latecomer_is_wiped` fail without the fix.
The scripts `never_filled_stand_in_*` show that a log which began without two acceptors survives two crashes, or a crash and a wipe. Two mutants.

**Cost.** The log waits for a sixth acceptor if two are down and, of the three empty ones, some really never started. It cannot tell that from the case above.

**The simulator** ran a thousand seeds from 72,000,000 without liars, with them, and with `--second-life`. In the last mode seed 72000370 fails, with the same trace before this fix:
writes are saved, but a standby stays behind and answers no read. [Its cause](what-the-ceiling-missed.md#a-standby-with-tiny-files-never-caught-up) lay in the fix for K28.

## A latecomer's first vote

**How it showed.** A write waited for the vote of an acceptor that had yet to start. It started, and the write was acknowledged. It and two other holders were then wiped, and a standby served without the write.

**Who found it.** The author of the fix above, who took it for unavoidable: two wiped disks and one that never started look just the same, and there the log must go on.

**Cause.** They looked the same only because the latecomer's vote counted before any other disk named it.

**Fix.** Each `Accepted` says which veterans the acceptor has stored, and a vote counts only once five have stored its acceptor's name (`Leader::vote_limit`). Any three filled disks then include one that names every voter.
Slot 0 is exempt: it is empty, and makes the first veterans. If a slot is waiting when a name is added, the leader sends the names at once.

**Tests.** `TestALatecomerThatIsWipedAfterItsFirstVoteLosesNoWrite`, the script `beyond_the_budget_a_latecomer_is_wiped_after_one_vote`, and the mutants `vote-unnamed` and `names-wait-for-a-write`.
The model finds the loss with `--wipes 2 --without named-voters`, [among other runs](a-refill-on-a-guess.md#the-model-and-the-simulator).

**Changed tests.** In the scripts `ballots_are_never_shared` and `first_life_ends_before_its_first_commit`, slots 0 and 1 now commit one round apart.

**Cost.** Four bytes or so in each `Accepted`. A write that needs an acceptor's first vote takes one more round.

## The cost, as the model sees it

A long search that had passed before the first fix, `--restores 1 --terms 1 --repairs 1 --restarts 1 --lone-terms 1`, was not run again until release 0.2.
It then broke "with keepers' copies and an honest quorum, recovery never waits". We first suspected the new ways of securing, but a8e91248 breaks it too, and does not without the rule in `never_filled_max`.

So it is the cost that is stated above. With seven acceptors it takes three faults at once, two crashes and a wipe, beside two acceptors that never had a share. We kept the rule, since the other choice can lose writes.
The property is unchanged, and every other one holds in that search. `a_lost_disk_beside_a_restart_can_only_make_recovery_wait` and the script `never_filled_wait_beside_two_crashes_and_a_wipe` pin the wait.
