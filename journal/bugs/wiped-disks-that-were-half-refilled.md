# CS6: a deposed leader destroyed the proof that three disks were wiped

**How it showed.** A leader was frozen and cut off with two acceptors, while the others went on. Three of those were wiped and came up on its side. It woke, and rightly waited.
Then the three restarted, and it served, without over 100 acknowledged writes. That is beyond the budget, but there the promise is to stop (L11).

**Who found it.** A tester of the core.

**Cause.** A leader sent its log to an acceptor before it had confirmed its own ballot. In their next sessions the three were no longer empty, and so looked merely restarted.

**Fix.** Once any slot is known to be committed ([and now before](a-refill-on-a-guess.md#a-leader-that-knew-of-no-commit-filled-wiped-disks)), an acceptor that came empty is sent no Accept until it is confirmed (`Leader::is_left_empty`). Confirming takes five acceptors, as a commit does.

That alone would have closed the one way out after losing five or more disks, where no round confirms anyone and only the keepers have the records. So a leader still refills those, if it
reaches all seven acceptors and hears every keeper, and none knows of a later leader or commit. They vote in their next sessions, as before. `TestALeaderThatStaysUpRefillsFiveWipedAcceptors` holds that.
A tester of that exception froze a leader, which on waking took the heartbeats in its sockets for present ones, and refilled in five runs of eight. So the keepers must now have been heard for an election timeout
without a pause (`a_pause_ends_a_streak`; no scenario in `verify/` stages that race). It was still a guess if a later leader's keeper had also lost its record of that term, which is [fixed](a-refill-on-a-guess.md). The model does not have this exception, which needs five wiped disks.

**Tests.** The script `beyond_the_budget_wiped_disks_stay_empty`, and the mutant `fill-the-unconfirmed`. The tester's case on real processes served in three runs of three, and now waits in two of two.
Five scripts changed, since a refill now begins a round later. `votes_die_with_their_incarnation` rolls its acceptor back in place of wiping it, so that it still has a vote that nobody vouched for.

**Cost.** A refill or a move begins one round trip later, and none begins while fewer than five acceptors are in reach.
