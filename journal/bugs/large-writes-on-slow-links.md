# Large writes on slow links were sent twice, and refused late (SL3)

## How it showed

Offered twice the writes of 1 MiB that keepers' links of 50 Mbit/s carry, the cluster saved 56 to 71% of what it could. Of 38 refusals, 36 took over a second.

**Who found it.** The author of [the first fix for SL3](overload-on-slow-links.md), with a test.

## The causes, and their fixes

One such write takes 170 ms to reach the backup, and its shares 390 ms more. A trace of the leader showed five faults, all from rules that assume less.

| cause | fix |
|---|---|
| The backup seemed late after 50 ms, so the other standby got the entry too, and then a feed from the leader. | The leader times the shares of large entries, in which no standby has a part. A standby whose heartbeats still come is excused three times what they take beyond 50 ms, and 1.05 s at most (`keeper/term/backup.rs`). |
| The window let in a second write, in case the way was long. That entry stood behind the first one's shares, and the backup seemed gone. | If large writes are slower together than a long way explains, they get no extra time for 30 s (`keeper/term/window.rs`). |
| The gap between two entries counted as calm, and the measured rate swung. So the links were tested every few seconds, for about one write each. | With a full window and large entries, the last test is remembered, and only a fourfold change calls for an early one (`keeper/health/examiner.rs`). |
| A link test fills the relay's link. The other standby then gave up on it, and was fed by the leader for 10 s. | A relay gets 3.5 s during and after a test (`keeper/feed.rs`). |
| Under overload, one write could always be submitted and one more could wait. Six such are over 3 s of work. | Once a write has waited in vain, a keeper refuses on arrival while it has twice its window under way. The leader refuses a large write on arrival if that client's queue is already too long. |

Both refusals come before the write is queued, so it has had no effect.

## The test

`TestAnOverloadOfLargeWritesSavesMostOfWhatItCould` is no longer expected to fail. Each row adds to the one before, and has two to four runs on one core of a crowded machine.

| | saved | refusals that took over a second |
|---|--:|--:|
| Before | 56 to 71% | 95% |
| The excuse, and refusals at keepers | 63 to 67% | 36 to 47% |
| One write at a time | 67 to 75% | 30 to 47% |
| Fewer tests, and patience with the relay | 78 to 86% | 31 to 34% |
| Refusals at the leader | 86 to 89% | 3 to 9% |

The last row had its cores ahead of compilers. When it had to share them evenly, it saved 63 to 75%.
Four later runs saved 82 to 86%. `./promise-check -only overload-links`, with real TCP and small writes, still holds.

## The cost

No message or format changed. Nothing changes in the choice of a backup while large entries commit within 50 ms. Beyond that, a backup that is heard but gets nothing is waited for
up to 1.05 s longer, and a dead one for 350 ms. For 10 s after a link test, a standby waits 3.5 s for a relay that feeds it nothing, where it waited 1.05.
On a long and fast way, one commit of over a second can slow an import for 30 s.
