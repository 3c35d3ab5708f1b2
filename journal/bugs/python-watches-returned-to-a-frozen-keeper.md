# The Python example's watches went back to a frozen keeper (UI3)

**Who found it.** An independent check of the fixes of the examples.

**How it showed.** With the first keeper paused, each watch for a new `blindlog-user` was slow to start.

**Cause.** Since the [fix of UG6](python-watches-of-another-shard.md), each set of metadata has its own call, and each began at the first keeper.

**Fix.** A new call begins at the keeper that answered last.

**Test.** `TestTheExamplesKeepTheirLeasesAndWatchesAndEndWithTheirClient`. The first keeper fails once, and no watch returns to it.
