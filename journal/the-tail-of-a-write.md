# What the slowest writes wait for

**Problem.** At 50,000 writes/s the median was 35 ms and p99 over 50, so the tail set the number. [The last trace](where-the-time-goes.md) found the slowest writes waiting to be proposed, and not why.

We [stamped](attempts/stamps-on-each-write.patch) every eighth write at fourteen points on all nodes. A quiet 32-core VM, folders in memory, the `larkspur` delays, Zipf overwrites of 200,000 records, runs of 4 s.
Cells are the mean ms of all writes, and of the slowest 2%. One run each.

| until | limit | f7337536 at 50,000 | at 60,000 | with the first two changes below, at 55,000 |
|---|--:|--:|--:|--:|
| It has credit | 0 | 0.0, 0.1 | 0.1, 0.1 | 0.0, 0.0 |
| It has gathered, and reached the leader | 0.3 | 1.7, 2.6 | 2.2, 3.2 | 1.9, 3.9 |
| Its run starts | 0 | 1.1, 4.1 | 1.3, 4.8 | 1.0, 1.8 |
| **Its run is back** | 0 | 2.9, **13.2** | 5.5, **15.8** | 2.8, **9.9** |
| The standby has it, with its values | 1 | 2.2, 4.1 | 1.9, 2.9 | 2.3, 3.2 |
| The standby has synced it | 0 | 1.4, 2.9 | 2.6, 3.9 | 1.4, 3.6 |
| Shares leave | 1 | 1.7, 1.7 | 3.7, 6.9 | 1.8, 2.2 |
| The fifth acceptor has them | 10 | 10.9, 11.6 | 11.5, 13.2 | 10.8, 11.5 |
| It has synced them | 0 | 0.6, 1.1 | 1.0, 2.1 | 0.5, 0.9 |
| The commit | 10 | 10.6, 11.2 | 11.4, 14.6 | 10.6, 10.9 |
| The answer is at its keeper | 0.3 | 1.0, 1.8 | 1.5, 3.0 | 1.1, 2.3 |
| The median and p99 inside the keeper | 23 | 33, 53 | 40, 70 | 33, 49 |
| The same at the client | 23 | 36, 59 | 46, 78 | 36, 55 |

**The executor makes the tail,** in five to ten episodes in 4 s. It is also the first stage to fill: at 80,000 offered, the leader waited for it 80% of the time, with its lock held for 72%.

## What was changed

| change | why | its own gain |
|---|---|---|
| A slot's audit events share a row's body. They were in heads of 1 KiB, which each event copied. Rows are looked up one run of the memtable at a time. | Heads are in the index, and folding them into pages deleted 2,000 rows in one command. | At 40,000: p99 46, 48 and 44 ms against 50, 49 and 48, and `executor` and `applier` 17 µs against 19 to 20. |
| While clients are busy, cleaning rewrites 512 rows a run, or three for each command. | A whole chunk has 4,096. | At 55,000: p99 51 to 55 ms in seven runs, against 50 to 61 in six. That is within the noise. |
| Lookups start threads only if some needed the disk. | After a checkpoint its blocks are new, and so slow enough to start them. | At 60,000: p99 59, 58, 56 and 53 ms against 63, 69, 59 and 58. **Without the second change it was worse:** 70, 71, 68 and 60 against 66, 60, 63 and 54. We do not know why. |

## Wrong guesses

We expected flow control, or threads that are added too late. Each of these ran four times at 55,000, where the control had p99 from 61 to 72 ms. None was clearly better.

| | p99, ms |
|---|--:|
| No credit and no pacing between keepers | 58 to 62 |
| No budget for the leader's window | 55 to 72 |
| A further thread at 50% load, not 80% | 57 to 68 |
| Batches of 2 ms, not 3 | 60 to 66 |
| Clients' turns of 0.5 ms, not 1 | 62 to 68 |

## What stands in the way

- **Looking rows up still takes 0.5 ms as a rule, and up to 20.** We suspect the blocks of a new checkpoint, which no cache has yet. Keeping the saved memtable for lookups, or filling the cache as tables are written, is untried.
- **The median has no large part left.** Eleven steps each take 0.5 to 2 ms more than their limit, and 3 ms pass outside the keeper's ordered thread.
- **From 70,000 on, the machine is full.** Nodes and generator then take 25 of 32 cores, and every step slows.
