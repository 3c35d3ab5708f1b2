# A leader that could commit nothing held on (SL4, CS2)

**How it showed.** The leader lost its route to one provider, and a third acceptor's disk hung or was full. It had four votes, and
kept the lead from a keeper that reached six. So did a leader whose own disk hung while it heard no standby.

**Who found it.** An independent search for bugs in 0acf3d4.

**Cause.** Whether a leader stayed was decided by pings, which an acceptor answers without its disk. And giving way needed a standby in hearing.

**Fix.** A leader tells the acceptors that take its writes from those that only answer. If it is short of votes, it gives way to a keeper
that has five without the latter, and remembers them, so that the lead does not come back. Keepers that it cannot hear learn from the acceptors
that they may try. See [the architecture](../../docs/leadership.md#replacing-a-leader). Two liars alone cannot move the lead, since five acceptors then still take writes.

**Tests.** `ALeaderWithoutAQuorumGivesWayToAKeeperWithOne`, `AHungLeaderThatHearsNoStandbyIsReplaced`, `ShortOfVotesBesideAHungDisk` and `ShortOfVotesBesideAFullDisk`
on real processes. In the simulator, `story/fitness_scripts.rs`, and some seeds have a lasting cut beside a hung acceptor.

**Cost.** If every keeper is short of votes, each for a different acceptor, the lead may move once in 21 s, to find out whether that is still so.

## An independent attempt to break it

Three attacks worked in the simulator. Each now has a fix, a script that fails without it, and a mutant.

- **Two liars moved the lead.** One hid from the leader, and one voted while it claimed to be full. The farthest honest acceptor was then always
  just behind the commit point, so only four seemed to take writes. Now a leader that commits, and is not refusing puts for space, is not short of votes
  (`two_liars_do_not_make_a_leader_that_commits_seem_short_of_votes`).
- **The joint step of a move.** The incoming acceptor crashed, and the leader lost its route to two others. It counted the outgoing one, which has no vote
  alone, and held on for good. Now that one counts only with the incoming one (`a_leader_that_is_short_of_votes_in_the_joint_step_is_replaced`).
- **A hung leader whose standbys were more than a window behind** had no heir, and they could not catch up, since its reads hung. After 3.5 s
  it now gives way however far behind they are, if they are not behind the trim point (`a_hung_leader_gives_way_to_a_keeper_that_is_far_behind`).
  The cost is that the heir must first recover those slots from the acceptors.
