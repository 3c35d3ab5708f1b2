# Bursts, stalls, overloads and failovers at the peak

[Flow control](one-budget.md) and [the ranking](one-ranking.md) had been timed only under light or steady loads. `scripts/worst-seconds` now does it at 40,000 writes and 20,000 reads a second.

## First figures

A quiet 32-core VM, folders in memory, `larkspur` delays. Each second shows thousands of writes saved, and the p99 in ms of those saved. Without faults p99 was 63 to 172, and the VM saved 40,000 to 60,000 at most.

| | 3a2db216 | 80a0c6cf |
|---|---|---|
| From idle to 60,000, for a second | p99 446 to 578, none refused | 410 to 885, none refused |
| The leader stalls for 0.5 s | 14/1524 31/1360 45/999 45/537; 14,929 refused | 13/1294 38/1327 45/1204 47/987; 312 reads refused, and no write |
| keeper-b1 stalls | 33/844 40/664 49/393 42/99 | 31/672 48/332 40/84 40/76 |
| 120,000 offered, twice | 39/1819 44/1352 36/1180 52/1516; 51/1868 53/1155 53/668 57/795 | 42/1507 43/1630 47/2163 39/1294; 39/1581 48/877 51/877 58/1016 |
| The leader is killed | gap 373 ms; 21/942 55/389 40/65 | gap 381; 18/1114 55/578 43/83 |
| It is frozen | gap 831; 15/1761 36/942 56/428 40/61 | gap 822; 14/1589 41/848 50/140 40/52 |
| keeper-b1 is wiped | 36/132 39/107 41/61 40/89 | 37/118 41/80 40/60 39/65 |

## After a stall one keeper held the backlog

The backlog was 0.55 s of writes, yet p99 stayed at 1.3 s. A stall leaves every keeper's credit at its floor. The first to regain it fills the leader's queue, so the others' round trips are late, and they could at most double.
A model of three credits and the leader's queue, with 15% to spare, gave the longest wait in ms over eight seeds. 550 is ideal.

| a keeper whose round trip is late | near keepers | one 20 ms away | verdict |
|---|---|---|---|
| Multiplies its credit by its shortfall, at most 2 (before) | 699 to 825 | 804 to 1,083 | |
| Also by how much longer its queue is than the others' | 541 to 736 | 570 to 869 | It would favour a flood. |
| Ignores trips of over 250 ms | 545 to 615 | 571 to 688 | On a slow disk all are. |
| Claims half the leader's rate at once, as far as its link carries that | 540 to 703 | 628 to 690 | Built in f3bf7258, and taken out |

That claim did harm on slow disks. Side by side on six crowded cores, a tenfold overload of keepers' disks had 4,480 late refusals with it, and 147 in an earlier build without it. With all ten disks slow it was 831 and 0.
The two builds differed in more than the claim, but its gain had been seen only in the model. **So the backlog of a stall is still shared unevenly.**
In that run the earlier build also failed with the acceptors' disks: 54 puts timed out.

## How soon is it an overload?

Twice the capacity for one second is a burst, and must be queued. So nothing can be refused in the first second. But a write waits 1.25 s in vain only after 2.5 s of such a load, and after 7.5 s of a fifth too much.
An overload now also begins once the queue has grown for 1.25 s, and a write has waited 0.5 s. By arithmetic that halves the longest wait at twice the capacity.
At 120,000 offered the first second's p99 fell only from 1.8 to 1.5 s. There the load generator and the threads for clients compete for the same cores, and we did not find where the rest of the wait is.

Serving the newest write first would keep p99 low from the start. We did not build it: after a stall of 0.5 s with half as much again to spare, the oldest would wait 1.5 s, and be refused.

## Imports with short deadlines

A bulk writer with deadlines under 12 s was taken for an open loop, and refused at once. Now every import's write waits half its deadline, and only a connection whose write has waited in vain is refused at once.
Watching whether a connection's calls grow would not do: at its quota an open loop looks closed. `TestAnOverloadOfLargeWritesOnOneConnectionIsRefused` saves 97%, with no timeout.

## Not done

- The throttle, the ration and the admission of reads are still apart from the budget.
- A modest client under the same name as a flood waits 200 ms, since the leader's queue is fair only by name.
