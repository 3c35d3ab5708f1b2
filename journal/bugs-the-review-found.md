# Three ways to lose a committed slot

Before the simulator or the model check first ran, the leader's half of `paxos` was reviewed by
someone who had not written it. Reading found three safety bugs. All were fixed in 83f35a9, and each
is kept as a story in `crates/protocol/paxos/tests/scripts`.

## Another keeper's commit point committed the wrong value

Keepers tell each other how far the log is committed, and a recovering candidate took that as its
own commit point. We had assumed that "slot s is committed" must mean the value that recovery finds
there. That holds only if an *earlier* leader committed it.

A candidate rebuilds an uncommitted x in slot s, and stalls. A later leader finds s free and commits
y. The first hears that s is committed, and applies x to its store for good. No disk need fail.

Now only the commit points in promises commit anything, since those come from earlier ballots.
Another keeper's word is just a floor, below which recovery may not end.

Story: `later_leaders_commit_is_not_ours`.

## Answers from different moments were added up

Five unproven acceptors may confirm a ballot, because at most two can have forgotten. But that
budget holds at each moment, not over all time, and we counted answers whenever they had come. With
disks rolled back two at a time, in turn, a deposed leader gathered more than two forgetful answers.
It admitted them, and could then commit a second value or confirm a stale read.

Now acceptors count together only if each had promised before one and the same round, and answered
after it (`Leader::present_at`).

Story: `disks_rolled_back_in_turn`. With the bug put back, [the model check](model-check.md) finds a
slot committed twice.

## Known damage was capped at the budget

Recovery presumed at most two losses, even when it could see more. Of a slot's five holders, three
report damage: two sound shares plus two presumed losses made four, short of a quorum, so the slot
was called free and an acknowledged write dropped. The same went for seven shares that all failed
the seal.

That is beyond the budget, but there the log is meant to wait. Damaged holders now count in full,
as wiped disks do.

Story: `beyond_the_budget_three_rotten`.

## Would the other checks have found them?

Not as first written. Put back as mutants, the first two survived 8,000 seeds of independent faults,
which is why [the simulator has plots](simulator.md). The simulator never exceeds the budget, so it
cannot see the third.
