# A follower ended if its place was away at its start, or with an error at SIGTERM (K163)

**Who found it.** [The tenth check of the promises](../promise-check-10.md).

**How it showed.** `backup --follow` exited if it started during an outage of its place, or had no room for its folder. SIGTERM during any full copy ended it without catching up.

**Cause.** Until it had stored something, a failure might come of a mistake in the command. And it took itself to be up to date only with its newest full copy whole.

**Fix.** The `.places` file beside the key names the places that have held this cluster's backup, now also as they were typed, since a link cannot be followed in an outage. A follower waits for those.
At SIGTERM it catches up whenever an earlier copy restores the present, and says that the new one is unfinished. In a first copy nothing can be restored yet, so that still ends with an error.

**Tests.** `TestAFollowerWaitsForAPlaceThatIsAwayAtItsStart`, `TestAFollowerDoesNotWaitForAPlaceThatItHasNeverHad`, `TestAFollowerThatIsStoppedInALaterCopyCatchesUp`.

**Cost.** With such a place, a follower also keeps trying after a mistake in its credentials. It says why every two seconds, and `status` calls the backup stale.
