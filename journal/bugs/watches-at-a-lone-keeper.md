# A keeper that was cut from the other keepers kept silent watches (W4)

**How it showed.** With three shards, one keeper was cut from the two others, and went on leading its shard. A call there had a watch on each shard. Two of them had no event and no error for 45 s,
though their shards saved writes. A new watch on either was cancelled with `no leader`.

**Who found it.** A tester of the fixes to the client port. The second half came with [an earlier fix](a-watch-on-a-stuck-shard.md).

**Cause.** A call was kept as long as any shard answered, which was taken to prove that the silent shard had no quorum. But a keeper that leads a shard always has one that answers.

**Fix.** The shard's acceptors decide. If three of them hear another keeper lead and make progress, while the shard has not answered here for 3 s, the call ends, and the client tries another keeper
(`Source::may_answer_elsewhere`). A keeper with no seat in the shard asks a member what they say. If nobody can tell, a keeper that reaches no other keeper takes itself to be cut off.

**Tests.** `TestAKeeperThatIsCutFromTheOthersEndsItsWatches`. `TestAWatchOnAStuckShardHoldsUpNoOtherWatch` shows that a shard without a quorum still ends no call.

**Cost.** One more kind of question between keepers. The call's watches on the shard that did answer move too, and are then at a keeper that cannot reach that one. While the sites are apart,
a client needs a call for each shard to stay in one place.

## A keeper that reached only its own zone

**How it showed.** A keeper was cut from all but its own zone. Two of its three watches stayed silent until the cut healed.

**Who found it.** A tester of the fix above.

**Cause.** It reached one acceptor, so none could tell, and one keeper, so it did not take itself to be cut off. That keeper knew the answer, and was not asked.

**Fix.** If the acceptors give no reason to end the call, every keeper in reach is asked to confirm a read of the shard (`Kind::Probe`). It need not be a member, since it can forward that.
If one succeeds and the shard then still does not answer here, the call ends. That second look keeps a shard that has just got its quorum back from ending calls.

**Test.** `TestAKeeperThatIsCutFromAllButItsZoneEndsItsWatches`. No test has a keeper in reach that is no member.

**Cost.** One more kind of call between keepers, which the watches of a silent shard share. Creating a watch on a shard without a quorum takes up to a second longer.
A keeper still keeps the call if it reaches another, a shard answers it, and neither the acceptors nor any keeper in its reach can tell that the silent shard lives.
