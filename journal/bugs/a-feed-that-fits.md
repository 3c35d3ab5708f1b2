# A standby was sent more than its disk bound had room for (K28)

**How it showed.** With a bound of 100 MB, a standby whose reads were slow held up to 121 MB while it caught up.

**Who found it.** An independent check of the tests of [the ceiling](what-the-ceiling-missed.md) against the promise.

**Cause.** A standby at its ceiling stopped asking, but its feeder could have 32 MiB on the way to it, whatever room it had.
Two more ways in were found by reading. A backup looked at its ceiling once, and then took in all the entries that waited in its memory, which can be a window.
And values that had been fetched, but not yet written, did not count.

**Fix.** Each `Follow` says how much fits under the sender's ceiling, and the feeder keeps no more than that unacknowledged. An empty window takes one entry, however large.
Nothing is dropped or sent again, which is where the earlier attempt failed. A standby with little room acknowledges after half of it, and is fed headers alone from half of it on, if it is far behind.
A backup takes in only what fits under its ceiling, and fetched values count against it.

**Tests.** `TestAStandbyThatCatchesUpKeepsToItsDiskBound` held 117 MB before, and 92 after. `TestKeepersThatFeedAnEmptyOneKeepToTheirDiskBound` is no longer expected to fail, and
`TestKeepersWithSlowReadsKeepToTheirDiskBound` now allows the bound, not 1.5 times it. No test tells the two further ways in from the first.

**Cost.** `Follow` has a new field. A standby that is close to its ceiling is fed less in each round trip. While its cleaning keeps up it offers at least two files,
which by default is more than the 32 MiB. Speed at the peak was not measured again.
