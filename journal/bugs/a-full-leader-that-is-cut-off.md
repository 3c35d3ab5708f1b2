# A leader that was low on space kept the lead from keepers that it could not hear

**How it showed.** The sites' keepers lost each other, and the leader's disk ran low. Both keepers at the other site had room, and reached all seven acceptors. No put was saved in 40 s.

**Who found it.** A tester of the core, with random cuts and a full disk.

**Cause.** A leader that is low on space gave way only to an heir that it heard. It still serves, so it is not cramped, and it left no gaps for the others.

**Fix.** After 3.5 s of being low and not hearing every keeper, it lets the acceptors report no leader for 1.05 s in every 1.75 s. A fit keeper with room campaigns in such a gap.
Any other waits 0.9 s longer than usual. That outlasts these gaps, so the lead stays if every disk is full. It does not outlast those of an unfit leader, which a full keeper should replace.
The longer wait does not apply for 3.5 s after a leader was heard, so an ordinary failover is as quick as before.

A tester of the fix gave the keepers with room too few acceptors, or links of 128 KiB/s. They took one gap after another and could not serve, and each try stopped reads.
So a keeper whose campaign was in vain takes no short gap for 126 s, or for as long as it has been failing, unless it learns of a term that has served.
At first that pause had no end. An independent reading found that one try which failed for a passing reason then barred a keeper for the whole cut. With the end, that recipe passes on real processes.

**Tests.** `TestAFullLeaderThatHearsNoStandbyIsReplaced` on real processes. In the simulator, `a_leader_that_is_low_on_space_is_replaced_by_a_keeper_that_it_cannot_hear` and the
six tests after it, with the mutants `no-gaps-while-low`, `low-takes-a-short-gap`, `short-gaps-again-and-again`, `one-short-gap-for-good`, `low-defers-to-the-dead` and `low-takes-no-gap`.

**Cost.** Each such keeper still tries, ever more seldom. A try stops reads and deletes for a second or two, and over those slow links it did for up to 14 s. Before, they went on, and puts were refused for good.
A keeper that is unfit, has little room or has tried in vain, misses another keeper and has heard no leader for 3.5 s campaigns 0.9 s later.
While a leader is low and a keeper is away, a standby that misses the leader's heartbeats for 0.35 s may campaign, where it took 0.7 s.

## What is still open

*All three cases were closed by [one-ranking](../one-ranking.md), which also removed the gaps.*

A leader whose disk crawls, with no job stuck for 3.5 s, keeps the lead behind such a cut. It goes on serving its own side, slowly.
A slow disk is told from an overloaded one only by comparing it with a standby's under the same writes, and a keeper beyond the cut has none.
Gaps for mere slowness would pass the lead back and forth under overload. `TestACrawlingLeaderThatHearsNoStandbyIsReplaced` shows it, and is expected to fail.

A keeper beyond the cut may have fallen behind the trim point. It campaigns once, finds that it must start over, and the full leader is back after 0.7 s. It is then unfit, and takes no short gap.
So puts stay refused until the cut or the shortage ends. Letting it lead would stop reads and deletes for the whole refill, which takes hours at full size.
The test as first written meets this in about two runs of three, since the shortage itself starts cleaning. So the bug is only partly fixed. It is now two tests: one in which the log is not trimmed, and
`TestAFullLeaderIsReplacedByAnUnheardKeeperBehindTheTrimPoint`, in which it is, and which is expected to fail.

Behind a cut, the change of leader takes about 5 s where 3 are promised, and after a try in vain it waits out the pause above. A shorter pause would stop reads more often when the keeper still cannot serve.
`TestAFullLeaderIsReplacedByAnUnheardKeeperThatHasTriedInVain` shows that, and is expected to fail.
