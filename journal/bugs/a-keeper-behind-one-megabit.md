# K158: an overloaded keeper on a very thin link saved nothing

**Who found it.** [Measurements of flow control](../paced-credit-again.md#the-targets).

**How it showed.** A standby behind 1 Mbit/s was offered 30 puts of 8 KiB a second, twice what that carries. It saved about four a second for 5 s. From then on all timed out, and none was refused.

**Cause.** A keeper begins with 1 MiB of credit, which is 8 s of that link at best, and nothing made that shrink. On such a link most writes are answered before the leader reports them as taken, so each report seems to cover few bytes.
`Budget::observe` takes a late trip with few bytes for a long way, and not for a queue. A write that timed out gave its credit back, though it still filled the link.

**Fix.** While a write has held its credit for a quarter of `request_timeout`, the credit is at its least, as TCP's window is after a timeout. The pace also allows an eighth of that timeout for a round trip at most.
A slower pace left the credit unused, so that it faded upwards again, and writes took over 3 s.

**A fix that was not enough.** We first let a write that timed out keep its credit. The excess was then refused, but nothing was saved for 20 s: by the first timeout the link already held 8 s of writes.

**Tests.** `a_keeper_behind_a_very_slow_link_saves_most_of_what_that_carries` in the simulator, and `TestAnOverloadedKeeperBehindOneMegabitStillSavesWrites`.

**Cost.** After a leader has stalled for 1.25 s, credit takes a few round trips to grow again. A keeper whose round trip to the leader is over 1.25 s sends 64 KiB in each.
A burst that spends the first 1 MiB at once still fills such a link for 8 s or more, and those writes time out.

The rest of K158, a cluster far past the limit of its processors, is [SL9](an-overload-without-cpu.md#what-is-left-of-sl9) and [K151](a-leader-without-cpu.md).
