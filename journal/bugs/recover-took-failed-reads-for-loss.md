# `recover` took failed reads for missing shares (TG2, TG6)

**Who found it.** An independent check of the core and its disks.

**How it showed.** After a few failed reads of seven sound folders, it succeeded without the last acknowledged write. With too few descriptors it listed 6,400 sound records as lost.

**Cause.** Any error made a folder count as one without those shares.

**Fix.** Every failed read or opening is noted for its folder. If there was one, each shard needs five folders that were read whole, which hold three shares of every acknowledged write. Otherwise no cluster is made, and the error is named.

**Test.** `TestRecoverTakesNoFailedReadForAMissingShare`.

**Cost.** With few folders, one that has a bad sector must first be copied with zeros in its place.

**TL9.** A second check found that this refusal removed a link that was given as `--into`, and not what lay behind it. It now empties the folder. That was checked only by hand.
