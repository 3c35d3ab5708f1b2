# The delay that a keeper's stalls add

## The problem

A leader that stood still for 120 ms in every 140, or ran for 10 ms in every 40, kept the lead for ever. The probe counts any stop as one tick, so that a stall is not blamed on a disk or a link.
[The check for starvation](bugs/a-leader-without-cpu.md) counted scores, one for each tick, and forgave three ticks for each that ran. So it saw no stop under 150 ms, and none of a leader that ran a third of the time.

## The options

| measure | why not |
|---|---|
| The lateness of the keeper's own timers | They are set when it runs, so they fall in step with the stalls. |
| Round trips from the leader to each standby | The leader's own stalls are in every one of them. |
| Only oversleeping | A leader that stalls has a backlog, and never sleeps. |
| **The lateness at deadlines on a fixed grid** | Chosen. It samples what a request that arrives at any time would wait, and a long stall misses many deadlines. A unit test compares it with stall² / (2 × period). |

A score has no room for the figure, so keepers tell it in a message of protocol 14, and only while it is not zero. The count of scores is deleted, so under protocol 13 stalls do not move the lead.

Three rules keep the lead still. Each has a mutant.

- A keeper is slow only beside one with under a third of its delay.
- Its two worst stalls in 4.9 s are left out, while all of the rival's count. So one long pause moves nothing, and neither does a fault that strikes all keepers a moment apart.
- The heir of a slow leader stays for a minute, unless that keeper stays slow as a standby. The old rule wanted a calm start of the term, so a keeper that was elected while it stalled could lead for ever.
  The price is that a leader which is slow only by its own load, as under a quota of CPU, hands over once a minute.

A wrong guess: at first a report counted as a leader's only if its heartbeat was fresh. A stalled leader's never is, and the lead moved 15 times in a minute.

## What it gains

1,500 writes and 750 reads a second from clients of all keepers, with ten nodes on four cores of a crowded machine. One run each, with no wrong answer. Writes take about 35 ms without a fault, and 50 at the 99th percentile.
In 0.3.0 the lead stayed in all of these cases.

| fault | the lead moves after | writes in the median second: p50, p99 |
|---|--:|--:|
| The leader runs for 10 ms in every 40 | 2.0 s | 40, 165 |
| It stands still for 120 ms in every 140 | 1.1 s | 40, 901 |
| It stands still for 600 ms in every second | 2.7 s | 37, 696 |
| A flood of 9,000 more requests a second | It stays | 295, 1,163 |

In the simulator, `story::stalls` draws stalls of 30 to 500 ms that leave a tenth to a half of the time. In twelve rhythms the stalling leader was replaced once, and in eight where all keepers stall the lead stayed. Its run of 500 rhythms has not been finished.
In 17 scenarios of overload and crashes on real processes, on one to four cores, no keeper gave way.

## What is still open

- The 99th percentile above is that of the slow keeper's clients, which [now leave it](slow-keepers-and-their-clients.md).
- **This record replaces only one of the parts that judge slowness.** Disks and links are still judged by the probe and its trials, and the choice of the backup, the spreading of values and the throttle each keep their own measure.
- Stalls under 10 ms do not count, so a core that is merely slower does not show.
