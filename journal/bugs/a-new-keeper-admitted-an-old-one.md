# O1: a new keeper admitted one that was taken for dead

**How it showed.** From `replace --old-is-dead` until `apply`, a new keeper admitted an old one, and took its directory. A stolen keeper could have forged that.

**Who found it.** A tester of [the fix for cancelled replacements](a-wrong-clock-and-a-cancelled-keeper.md#bundles-that-were-copied-before-a-cancellation), who saw the admission on real processes, and forged nothing.

**Cause.** A replacement that is only in a keeper's file may have been cancelled since, and only the keeper that was kept could say so. So the file alone shut nobody out.

**Fix.** A keeper shuts out every generation that its file replaces, at both ends of a link, and whatever the file's version (`View::check_peer_keeper`). That ends when a commit has settled the
replacement. Since it may hear of that commit from no keeper, it asks the acceptors once a second whether the new generation has been abandoned (`net/src/cancellations.rs`). It believes three of one shard.
So two liars can neither shut a keeper out nor let one in.

The plan had been the opposite: to admit the old keeper until three acceptors say that they have shut it out. That would leave it admitted after each start, until they had answered, and for as long as its
own successor has not called.

**Tests.** `ANewKeeperShutsOutOneThatWasTakenForDead` and `ANewKeeperThatServesShutsOutOneThatWasTakenForDead` fail without the fix. `ARunningNewKeeperHearsOfACancellationFromAcceptors` and
`AKeeperThatStartsAfterACancellationJoinsTheKeepersThatWereKept` fail if the acceptors are not asked. The mutants are `admit-the-dead` and `cancelled-by-two`.

**What the fix broke.** A tester removed such a keeper instead of committing its successor, and later added the name again. The other new keepers shut that one out for good, and some puts failed.
A commit that has any of a file's replacements now ends those whose old keeper it does not list (`View::is_overruled`). The test is `a_commit_that_has_one_replacement_has_the_last_word_on_the_others`.

**Cost.** One more kind of hello, and a handshake with each acceptor every second until `apply`. If old keepers have come back and lead, a new one that is started beside them serves nobody until their
successors have started too, or their replacements are cancelled. A cancellation reaches it about a second late, and only if it knows three running acceptors of one shard.

**What it does not cover.** Acceptors obey an old keeper until its own successor has called, as [before](keepers-that-were-taken-for-dead.md). Until then a thief can lead, or tell them of a cancellation.
A keeper whose file does not have the replacement admits the old one until the commit.
