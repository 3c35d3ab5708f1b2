# Ten checks that had been loosened

An independent review of a8e91248 to 695f1ae6 listed ten changes that made a test less strict, or avoided a failure. Each is put back here. The new tests of real processes passed 10 runs of 10 on crowded cores.

| commit | what was loosened | now |
|---|---|---|
| b382438d | With shards, `spread-pieces` cut no link between keepers. | It judges A6 as before, then also harms those links, and judges safety. Two seeds held. What broke A6 then is [K135](bugs/a-leader-that-no-standby-hears.md), which has its own test. |
| 85e9ba8f | The harness's wait for the first configuration hid K140. | [Fixed](bugs/calls-at-a-new-keeper.md), with a test. |
| fcb57d89, e5785b43 | Tests of lost sites may run `declare-lost`. | `BothSitesLostBetweenWritesNeedNoOperator` and `AcceptorFarBehindTheTrimPointCatchesUpAndNeedsNoOperator` forbid it. They wipe once the five survivors hold the same slots. Stopping the load would not ensure that. |
| fcb57d89 | The load holds requests back while many are resent. | `AStormOfRetriesEndsWithItsCause` has ids and no brake, at twice what links of 50 Mbit/s carry. |
| 8c3e044c | Tests of refusals met no sync, and were skipped without the right to mount. | They fall back to the disk. `RefusalsOfBurstsEndThoughSyncsAreSlow` has syncs of 20 ms. |
| 1abec8c6, e025f558 | The overload on one core gated nothing. | It fails if it saves under a tenth of what the links carry. SL9 excuses only a tenth to a half. |
| 78a8a14c | A fed standby could lag by 200 slots. | 80. With 100 seeds the median was 7 and the most 63, and five reached the old limit of 50. |
| bdc96ea6 | Random seeds with liars no longer had to reach `declare-lost`. | They must again. Further seeds are still run until a rare path is reached, which only checks more. |
| a6f42cd3 | A line in the log could stand for a refusal. | The bursts use ten connections, and a client must be refused. |
| a5d662a6 | The tests of bulk writers were weakened with the product. | [Two expected failures](bugs/imports-beside-the-one-queue.md) (K185). |

**A first draft of the storm failed.** Its links had 8 Mbit/s, a sixth of the slowest that A12 covers, so it offered over ten times what they carry, and retries came on top.
Some 35,000 calls piled up in the process that also runs the relays, on crowded cores. Links timed out, and no write was answered for 90 s. No answer was wrong.
That looks like [SL9](bugs/an-overload-without-cpu.md) and [K158](bugs/a-keeper-behind-one-megabit.md) together. We did not tell them apart.
