# A standby's quota

`TestAStandbyFullOfDeadValuesKeepsToItsQuota` [failed once](final-checks.md#a-full-check-on-a-slow-vm), on a busy disk. It allows a standby its quota and a reserve of 8 MiB.

## The cause

Nothing made a standby wait at its quota. Passing it only told the collector to leave no garbage. Writers waited at the bound of twice the live bytes, which in this test is over 25 MiB higher.
Below the quota the collector leaves garbage on purpose. So the feed, at 12 MB/s, raced the cleaning for the reserve.

We first guessed that the standby did not have all rows yet, and so could not tell which values were dead. In the first failure that we reproduced, it had them two seconds after starting over.
That case had a fault of its own, which a new test found: the old values were dropped at one step for each tick of 100 ms.

## Options

| option | verdict |
|---|---|
| Take no entries above the quota, as on a full disk. | Not built. The deletes that would make room lie further on in the log, so it would wait until it was outrun, and start over. |
| Begin cleaning earlier. | Not built. It is the same race with a longer track. |
| Lower the `Ceiling` to the quota and half a reserve, less what other shards take. | Chosen. The ceiling holds writers only while cleaning has work that needs no further entry. |

Above the quota, cleaning also counts as behind until it has once finished with no garbage allowed, and has dropped the values from before a start-over.
The feeder was already told the room below the ceiling, and the fetching of values now keeps to it too. A store posts its size after each write, where it used to wait for its maintainer.

## Measured

The test, with the standby's disk slowed by `slow_disk.c`, on six busy cores of a 32-core VM. Each figure is one run: the most MiB of values above the quota. The test stops at the first look above 8.

| added to a sync | to a read | before | after |
|--:|--:|--:|--:|
| 30 ms | | -3.6 | -1.8 |
| 60 ms | | **8.9** | -0.6 |
| 60 ms | 50 ms | **8.1** | 0.9 |
| 120 ms | | 4.8 | 0.6 |
| 200 ms | | 3.4 | -0.8 |

With 150 ms a read, neither build caught up in the test's 90 s.

## What is left

A standby whose live values exceed its quota still takes them, and says that it is low on space. Shards that catch up at the same moment are each offered the same room, so together they can pass the limit by what they have in flight.
