# A replaced keeper kept running

**How it showed.** A standby was replaced, and did not stop as `replace` says that it will. Every node refused it, and its clients got "no leader" for as long as it ran. It gave no old answer:
every read, a `serializable` one too, needs a read index from the leader.

**Who found it.** A tester of the operator's tools.

**Cause.** A keeper stopped only when it heard of the commit. Nodes that have heard shut it out and dial its successor, so one that had missed the commit never heard of it.

**Fix.** It also stops once five of a shard's acceptors have refused it as replaced (`net/src/dismissal.rs`). Two liars cannot bring that about. That covers a replacement which is not committed, too.

**Test.** `AReplacedKeeperThatMissedTheCommitAnswersNothingStaleAndStops` fails without the fix, and only because the keeper runs on. The mutant is `dismissed-by-four`.

**Cost.** None. A keeper that reaches fewer than five acceptors still runs on, and serves nothing.
