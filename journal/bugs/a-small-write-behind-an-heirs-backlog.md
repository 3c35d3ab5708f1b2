# K174: a small write waited behind an heir's backlog

**Who found it.** `./check`. `TestSlowLeaderIsReplacedByTheHealthyStandby` took 3.17 s of its 3, and up to 4.8 s with two copies at once.

**How it showed.** A lack of CPU does not bring it: two clusters on four cores, at a load average of 200, took 1.3 to 2.1 s. Twelve clusters write about as much as the VM's one disk takes, which is 800 MB/s.
So we gave every node 50 ms for a sync and 150 MiB/s, before the fault. Then 15 of 18 replacements took over 3 s.

| step, with those disks | seconds |
|---|---|
| Until the leader gives way | 0.8 to 1.7, and twice about 3 |
| Until the heir campaigns | Up to 0.25 |
| Until it serves | 0.4 to 0.8, or up to 1.6 if it must truncate its log, which it mostly must after a slow link |
| Until `blindlog status` shows that | 0.05 to 0.4 |
| The test's small put | 0.8 to 1.6 |

**Cause.** A small write passed large ones only in its own keeper's queue. It then waited for the credit that they had spent, and behind them at the leader. A term begins with 1 MiB of credit for each keeper, which is three of its first windows.
The heir also took the other standby's pass, of the trial that had just ended, for a rival's. So it padded its own disk during its election.

**Fix.** Small writes have up to 256 KiB of credit whatever large ones have spent, may use it out of their turn, and have a line of their own in the leader's queue. Only a leader that serves pads for a rival.
Loads with only small writes, or only large ones, are treated as before.

| with those disks, two clusters on four crowded cores | the put | in all | over 3 s |
|---|---|---|---|
| Before, 6 cases | 0.9 to 1.8 s | 3.2 to 5.7 s | 6 |
| After, 12 cases | 0.4 to 0.9 s | 2.4 to 3.6 s | 4 |

On the real disk the six faults then took 1.1 to 1.6 s.

We first gave them 64 KiB, and only in their turn. But the small writes of an outage use up their connection's turns, so the put still waited up to a second behind a large one that had no credit.

**Tests.** `a_small_write_passes_the_large_ones_of_its_client_all_the_way`, `a_small_write_does_not_wait_for_a_large_one_that_has_no_credit` and `an_heir_does_not_pad_its_disk_during_its_election`.

**Cost.** A client that floods the leader with both sizes can get up to two shares of its work.

## What is left

With such disks a third of the replacements still take over 3 s, so the test keeps the machine to itself.

- A truncation takes about twelve syncs in a row: the log's files, the mark of the values, their files, and a new journal. An heir needs one if the old leader had sent it an entry whose shares never left.
- A capped disk that flow control keeps quick gets no trial while the standby's idle disk takes as long.
- The trial's warm-up and the wait take 0.7 s. [They keep one stall from costing an election](../replacing-a-slow-leader-sooner.md#not-chosen).
