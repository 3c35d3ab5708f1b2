# A follower ends if its place is away at its start (K163, open)

**Who found it.** [The tenth check of the promises](../promise-check-10.md).

**How it shows.** `backup --follow` exits with an error if it starts during an outage of its place. Nothing is lost, but no backup is taken until it is started again.

**Cause.** Until it has stored something, a failure may come of a mistake in the command, so it waits only for room.

**Fix.** None was tried. The `.places` file beside the key names the places that have worked, which could tell an outage from a mistake.

**Test.** `TestAFollowerWaitsForAPlaceThatIsAwayAtItsStart`, which is expected to fail.
