# Slow reads took an acceptor past its disk bound

**How it showed.** With `shamir`, 40 ms for each read and a bound of 250 MB, an acceptor held 567 MB after 20 s.

**Found by** an independent check of [the keepers' ceiling](slow-reads-and-the-disk-bound.md), by reading, and then on real processes.

**Cause.** As on the keepers, the writer waited only for garbage that the compactor knew of. The collector takes in one release for each step, and on a slow disk up to 64 lay unread in its queue.

**Fix.** The writer also waits while a release is unread that came more than one file of fragments ago. The compactor then knows the garbage, and its own limit holds. The same run reached 224 MB.

**Tests.** `TestAcceptorsWithSlowReadsKeepToTheirDiskBound`, with a bound of 50 MB: 125 MB before, and 34 after. In `acceptor`, `the_writer_does_not_run_ahead_of_releases_that_are_unread`.

**Cost.** Such an acceptor takes shares only as fast as it cleans. If three are that slow, so are the writes.

**By reading only.** When the *leader* is late with its releases, as during its census, its own ceiling holds the writers, and an acceptor grows no more than it does.
