# A8: a new leader waited for the slow keepers that it had replaced

**Who found it.** The full check, once it [held the promised times](../checks-put-back.md#what-the-promised-times-showed).

**How it showed.** When a leader and one standby were 200 ms late, or lost half of their packets, the first write through the next leader took up to 3.3 s, where 3 are promised.

## Where the time went

We set the keepers' logs beside the test's own steps, with one cluster on four cores of a crowded machine. `status` was not the cause: it took about 0.1 s.

| seconds after the fault | before | after |
|---|---|---|
| The healthy standby passes its test | 1.0 to 1.3 | not changed |
| It campaigns | 1.4 to 1.7 | not changed |
| It has saved a write | 1.9 to 3.1, in 11 runs | 1.6 to 2.1, in 8 |

**The cause.** Both of the new leader's standbys are now on slow links, and it waited for a standby's copy before any share left. They answered within 350 ms, so they counted as present.
The opening waited, then the first batch, and then each window of the writes that had piled up. Every later write was as slow as under the old leader, too.

**The fix.** A standby is waited for only 50 ms if its own pings to the acceptors take over 100 ms, and three times as long as the leader's. It is still sent the entries.
Five shares secure the slot in a second round, as when no standby is present. If the leader's link is as slow, nothing changes.
The opening still waits, because [shares cannot stand in for that copy](../stranded-slot.md#an-opening-that-outran-its-copies).

**Tests.** `a_leader_does_not_wait_for_standbys_on_slow_links` and `an_opening_waits_for_a_standby_on_a_slow_link` in the simulator, with the mutants `wait-for-slow-links` and
`open-beside-slow-links`. `TestSlowLeaderIsReplacedByTheHealthyStandby` holds all six cases to 3 s again.

**What it cost.** While no prompt standby is left, a write may be acknowledged a moment before a second keeper has it. It is on five acceptors' disks by then. That used to begin at a delay of 350 ms.
