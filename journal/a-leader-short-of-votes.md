# A leader that could commit nothing held on (SL4, CS2)

**How it showed.** The leader lost its route to one provider, and a third acceptor's disk hung or was full. It had four votes, and
kept the lead from a keeper that reached six. So did a leader whose own disk hung while it heard no standby.

**Cause.** Whether a leader stayed was decided by pings, which an acceptor answers without its disk. And giving way needed a standby in hearing.

**Fix.** A leader tells the acceptors that take its writes from those that only answer. If it is short of votes, it gives way to a keeper
that has five without the latter, and remembers them, so that the lead does not come back. Keepers that it cannot hear learn from the acceptors
that they may try. See [the architecture](../docs/architecture.md#only-a-fit-keeper-leads). Two liars alone cannot move the lead, since five acceptors then still take writes.

**Tests.** `ALeaderWithoutAQuorumGivesWayToAKeeperWithOne`, `AHungLeaderThatHearsNoStandbyIsReplaced`, `ShortOfVotesBesideAHungDisk` and `ShortOfVotesBesideAFullDisk`
on real processes. In the simulator, `story/fitness_scripts.rs`, and some seeds have a lasting cut beside a hung acceptor.

**Cost.** If every keeper is short of votes, each for a different acceptor, the lead may move once in 21 s, to find out whether that is still so.
