# K158: an overloaded keeper on a very thin link saves nothing (open)

**Who found it.** [Measurements of flow control](../paced-credit-again.md#the-targets).

**How it shows.** A standby behind 1 Mbit/s was offered 30 puts of 8 KiB a second, twice what that carries. It saved about four a second for 5 s. From then on all timed out, and none was refused.

**Cause.** A keeper begins with 1 MiB of credit, which is 8 s of that link at best. A write that times out gives its credit back, though it still fills the link. So credit never runs short, and every later write is as late.

**A fix that was not enough.** We let such a write keep its credit until the leader took it, or a later one. The excess was then refused. But nothing was saved for 20 s, and then about four writes a second, before it collapsed again.
By reading, `Budget::observe` takes a late trip of under 128 KiB for a long way and not a queue, and `fade` then raises the credit again. Both rules are needed elsewhere, so the change was taken back.
We did not find what takes the rest of the link.

**Test.** `TestAnOverloadedKeeperBehindOneMegabitStillSavesWrites`, which is expected to fail.

The rest of K158, a cluster far past the limit of its processors, is [SL9](an-overload-without-cpu.md#what-is-left-of-sl9) and [K151](a-leader-without-cpu.md).
