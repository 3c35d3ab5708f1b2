# K195: a modest connection was refused behind another's spent credit

**Who found it.** [Repeated runs](../tests-that-fail-now-and-then-in-the-fourth-round.md) on slowed cores. `TestAnOverloadedLinkRefusesOnlyTheGreedyConnection` failed 3 times in about 110.

**How it showed.** One connection overloaded a standby's thin link. A put of a few bytes on another connection of the same name got `too many requests` after 1.25 s. Nothing was lost or wrong.

**Cause.** The modest connection is first in line, but nothing leaves until credit comes back. The credit starts at 1 MiB, and at times grows past that again, so what the greedy connection has sent can take over a second to drain.
The slowest modest put usually took 0.9 s in all. Small writes' own credit did not help, since the greedy connection's were small too.

**Fix.** A write waits for 2.5 s, as all do around an election, if its connection has at most 32 KiB waiting, and under a quarter of an equal share of the queue. The credit and the order of writes are unchanged.

**Test.** `a_modest_connection_is_spared_only_beside_a_greedy_one` tests the rule. The scenario is unchanged, and passed 42 runs of 42 with the fix, under a load at which 2 of 48 had failed.
A copy of it with a link of 0.6 or 1 MiB/s, in place of 2, failed 4 runs of 11 before the fix, and none of 11 after it.

**Cost.** If the keeper's link does not drain, such a write is refused 1.25 s later than before. It then also has less of its time left at the leader. The rule has no mutant.
