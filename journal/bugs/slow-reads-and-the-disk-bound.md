# Slow reads took a keeper past its disk bound (SL6, K28)

**How it showed.** With 40 ms for each read, a bound of 250 MB and 100 MB alive, a keeper held up to 960 MB. One that fed an empty standby passed its bound
[on a sound disk too](../head-start.md).

**Who found it.** An independent search for bugs in 0acf3d4.

**Cause.** Writers waited only for garbage that the compactor had been told of. But a death reaches it in three steps: the collector reads the header, the oldest
snapshot ends, and a release is made. Nobody counted what lay before those steps. Temporary timers in the maintainer, which does all this on one thread, showed where the time went:

| one turn, with reads of 40 ms | |
|---|--:|
| Following the headers, and releasing | up to 0.7 s |
| The scrub, making up for that delay in eight steps | up to 1.6 s |
| Dead and not yet released, by the end of it | 73 to 228 MiB |
| Writers that were waiting | none |

A feeder's rescue holds a snapshot while it reads, which by reading has the same effect.

**Fix.** The `Ceiling` (`store/gc/ceiling.rs`) goes by the bytes on the disk, headers included. A leader's clients wait, and a standby takes no more, when the folder is within
a 28th and two files of its bound *and* cleaning is behind: a batch of deaths has not been dealt with, or the trim point has not reached the disk. So nobody waits for
garbage that will never be freed. If deletes drop the bound, the ceiling comes down only as the folder shrinks. While writers wait, the scrub takes one step in each turn.

**Tests.** Each failed before and passes now.

- `TestKeepersWithSlowReadsKeepToTheirDiskBound`.
- `TestKeepersThatFeedAnEmptyOneKeepToTheirDiskBound`, with a bound of 100 MB: 173 MB before, and 95 and 104 in two runs after.
- In `store`, `clients_wait_at_the_bound_while_the_maintainer_is_slow` and `clients_wait_at_the_bound_while_an_old_snapshot_keeps_dead_values`.

**Cost.** On such a disk writes go only as fast as cleaning, and some are refused as busy. A long read can hold them up too, if the log fills to its bound while it runs.
Speed at the peak was not measured again.

**Later.** An independent check found that the ceiling [missed a few percent](what-the-ceiling-missed.md), that [acceptors had none](acceptors-and-the-disk-bound.md),
and that it let [waiting reads stop the writes](reads-that-wait.md).
