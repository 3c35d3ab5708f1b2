# One queue and one budget

[docs/flow-control.md](../docs/flow-control.md) describes the result.

## The problem

A write met four controllers before the keeper (admission by calls, admission by bytes, the bulk window, slow start with its retries), three in it (submissions, their overload
memory, the election's backlog window), and at the leader a timed window with special cases for large writes, slow disks and full links, and a refusal of hopeless writes.
Each came from one bug. They disagreed: the window kept 233 ms queued, while admission called 100 ms overload, so bursts were refused beside an idle disk. Slow start took any
connection with large writes for an import, so [an overload on one connection](bugs/an-overload-on-one-connection.md) timed out. The simulator reached none of the first four.

We listed what the fault tests demand, and designed against that:

| tests | demand |
|---|---|
| `AnOverload…`, `AnOverloadedSlowLink…`, `AFloodOnASlowLink…` | On disks of 1 MB/s and links of 50 Mbit/s, with writes of 8 KiB to 1 MiB: 70% saved, most refusals within 1 s, 2% timeouts at most |
| `Refusals…EndWithTheirCause` | Bursts and large writes do not keep an overload alive |
| `ABriefCap…`, `StoppingAStandby…Import` | A patient import is never refused, or left in doubt |
| `AFlood…GetsNoOtherClientRefused` | Fairness by name, in work as well as bytes |
| `OnlyAFewRequestsWaitOutALongCut`, the simulator's `resending` | An election's backlog is kept whole, and a cut's is not |
| `WipedNodeCatchesUpWithASaturatedCluster`, the tests of full disks | The leader slows down for laggards and for space |

## The design, and the options

- **Credit returns when the leader takes a write, not at its outcome.** Credit until the outcome needs a second limit for a keeper's own slow link. Timing the loop from sending to taking
  covers that link, the executor, cleaning, space and laggards at once. So one estimator is used twice.
- **The budget grows by the headroom that a commit shows.** Doubling takes four round trips from 1 MiB to the 13 MB that 60,000 writes/s need. Starting at 16 MB would give a disk of 1 MB/s sixteen seconds of work.
- **The aim is at least 50 ms over the quickest commit.** Twice a LAN's 1 ms is less than a scheduler's delay. This figure was reasoned, not tuned.
- **Overload begins when a write has waited in vain.** CoDel's 100 ms would refuse the backlog of a half-second stall, and closed-loop clients that need no refusals.
- **An import is told by its deadline.** Nothing else distinguishes it from an open-loop overload on one connection.
- **The leader's disk always gets two runs at a time.** That replaced the detector of slow disks and the damping.

## What failed

| first try | how it showed | fix |
|---|---|---|
| Credit took a late answer with little under way for a longer way | Lateness in the leader's queue raised the aim: 315 late refusals on slow acceptors' disks | The leader says how long the write was queued. Then 0 there, though still 829 of 16,800 at ten times the load. |
| Every keeper may send one write, and it waits 1.25 s | Of 1 MiB writes, 12 refusals of 30 took over a second | Under overload the leader refuses an excess in half the time: 5 or 6 of 31 |
| Under overload every write waits 0.16 s at most | A modest connection was refused while the credit shrank | Only connections that have their share |
| Each keeper's credit follows its own rate | At a jump to 60,000 writes/s, p99 was 561, 793 and 727 ms, against 246, 295 and 273 before | Shares never converged. In a model, the far keeper's longest wait was 444 ms and the others' 213 and 223. Each now claims up to half the leader's rate: 258, 250 and 247. The jump was not timed again. |
| Any connection with 128 writes inside waits | Retries kept the count up, and calls ran into their deadlines | With a short deadline, one second at most |
| A refused write of an import is offered again as it was | By an independent reading: if a lost slot had held it, providers would get the same fragments twice | It is sealed afresh. No test covers this. |

## Figures

Part of the possible that is saved, in the fault tests, on a crowded machine. Earlier figures are from those bugs' entries.

| | before | after |
|---|--:|--:|
| 256 KiB on one connection | 62 to 91%, with timeouts | 90 to 95%, with none |
| 1 MiB on 30 connections | 82 to 89% | 93 to 97% |
| All ten disks slow | 79 to 88% | 84 to 85% |
| Keepers' disks; acceptors' disks; links | | 92%; 95%; 90% |
| Keepers' disks beside the scrub | | 80% |

With six clusters on four cores, an early build lost its links in the 1 MiB test, and saved 52%.

On a quiet 32-core VM, in memory, with `larkspur` delays: `scripts/cost --records 100000 --seconds 3 -- --warm-up=1s`, three runs each. The later build also has the other changes of these days, so this is not the gain of flow control alone.

| offered | 2713d256 | b73e85db |
|---|---|---|
| 40,000: p99, ms | 69; 63; 66 | 126; 60; 66 |
| 60,000: p99, ms | refusals; 107; refusals | 60; 75; 897 |
| 80,000: saved a second | 54,100; 59,100; 56,400 | 58,100; 65,100; 60,000 |
| 100,000: saved a second | 47,900; 53,400; 52,900 | 60,500; 60,900; 54,900 |
| 100,000: p99 of those saved, ms | 249; 195; 201 | 1,759; 1,767; 1,505 |

## The costs, and what is left

- The last row: an overload's first seconds are slow, since it looks like a burst until a write has waited 1.25 s.
- The code is hardly shorter. The files concerned had 2,317 lines without tests, and have about 2,200. Fairness by connection and the published state took what the deletions gave.
- The throttle for laggards, the ration of space and the pacer of cleaning are still three mechanisms, and do not scale the budget. Reads keep their admission.
- By design, a small write beside an import that saturates the log meets about 100 ms of queue, where the bulk window aimed at 12. It was not measured on a fast link. Behind an overloaded link of 2 MB/s it takes up to 0.6 s.
- [The backlog of a cut](bugs/the-backlog-of-a-cut.md) was not worked on. Its test passed its one run, and keeps its mark: the suspected cause is CPU for catching up, which this does not change.
- `TestRefusalsOfBurstsEndWithTheirCause` failed its control, "the cap caused no overload", in 1 run of 12. There the standby's links had all timed out. A shortened copy, ten at once, failed 2 times in 30, and 5 in about 19 with 2713d256.
  We wrongly suspected the race of the cap with the first burst. Probably three stripes, each holding the relay for 64 KiB, queue 0.96 s of the 1.05 s that a link may be silent.
