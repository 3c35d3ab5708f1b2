# The ordered thread, and what the build can give

**Problem.** The `keeper`, `executor` and `applier` threads take 52 µs of a write at 40,000 a second, and should take 20. The plan was a value plane,
which takes values off the `keeper` thread. **It was not built, and those threads cost what they did.** This entry says why, and what was tried beside it. It is now [a patch](the-value-plane.md).

## What a value plane could save

Call graphs of the leader's `keeper` thread, in one run at 16,000 writes/s on eight cores of a busy VM. It took 21 µs a write.

| | % of the thread |
|---|--:|
| Finding the values in commands, and noting them in the stash | 9 |
| Looking them up again, to name them to acceptors and standbys | 5 |
| Cloning and encoding messages, most of which is for each value | 8 |
| Queues, credit and answers, for each write | 15 |
| Polling the parts of a term, at each wake | 25 |
| Sleeping, and waking other threads | 8 |

No function has 3% by itself. Values are a fifth of the leader's thread, and about as much of a standby's. Moved to the links' threads, most of that work would remain.
We estimate the saving at 5 µs a write. With runs of pieces in place of one name for each value, which is a new message for acceptors, it might be 20.
The plane is still needed for 100,000 writes/s: [by its slope](the-limit-of-one-machine.md#the-limit-is-the-sum-of-all-cpu) the leader's thread is full near that rate. But the sum of all CPU ends the cluster well before.

Three smaller designs were priced from the same profiles, and not built:

| design | at 2,000 writes/s | at 40,000 | price |
|---|--:|--:|---|
| Mail that nothing waits for does not wake the thread | 4% | 1% | A new pause, of up to 1 ms |
| Small slots are dealt on the `keeper` thread | 3% | none | A second way to run a job |
| The keeper is a task of the links' thread while the load is light | 10% | none | A keeper that opens its store would stop the links |

## The build and the allocator

Since the profile is flat, we tried what touches all code. A quiet 32-core VM, folders in memory, the `larkspur` delays, 40,000 writes/s over 100,000 records.
The variants ran in a shuffled order, with one load generator. Cells are µs a write in each of three rounds.
The first series is of c94afe89, and its first two rounds lost CPU to the host. The second has the new links, calls and cleaning.

| | first series | second series | |
|---|--:|--:|---|
| As it was | 408; 384; 371 | 366; 326; 346 | |
| **Slabs of 128 KiB for records, and a sweep of a thread's cache after 4 MiB** | | 342; 324; 316 | Kept |
| Slabs of 256 KiB, a sweep after 16 MiB, and buffers of up to 512 KiB in that cache | 399; 365; 362 | 316; 319; 343 | No better, and holds more memory |
| A heap of huge pages | 382; 366; 343 | | They [stop threads](pages.md) on some hosts |
| The program's code in huge pages | 413; 409; 382 | | No gain |
| Thin link-time optimisation | 386; 359; 358 | 342; 335; 324 | The build takes longer |
| One unit of code generation for each crate | | 347; 312; 315 | The build takes twice as long |

Runs of one build differ by a tenth, so each gain is known only to a few percent. The two settings of the allocator were lower than their control in all nine rounds, by 3% in the middle one.
One unit for each crate may give 5%, but it slows every build of the tests. It is worth another look for the last build of a release.

**Profile-guided optimisation is still untried.** In the first series no node wrote its profile, and in the second the optimised build failed.

## An acceptor whose disk takes half the load

With a provider dead and a third acceptor's disk capped at half of what its shares need, 76% of the writes fail, where we expected 50. We counted that acceptor's writes for 12 s, in one run:

| | MB/s |
|---|--:|
| New values | 3.8 |
| Headers and the journal | 0.3 |
| Compaction | 3.9 |

So flow control does fill the disk, and cleaning takes half of it. The store was small beside its files, and a larger one copies about 0.6 bytes for each that it takes.
To save more, cleaning must wait while commits wait for this disk, which spends the bound on the folder's size. That was not built.

## Wrong guesses

- **We expected misses of the instruction TLB to be much of a flat profile.** Functions of a few instructions showed 1% each. Huge pages for the code gained nothing at the peak, so that was probably the incremental build that we profiled.
- **We expected wake-ups to matter at the peak.** Their system calls are 2% of the keepers' time at 16,000 writes/s.
