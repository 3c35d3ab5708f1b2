# Faults on ten machines, up to df487ff

These are the runs of [`verify/machines`](../docs/separate-machines.md) before format v9. [Later ones](ten-machines.md) have their own entry.

**These runs are from before the fixes** for [the bugs found at 0acf3d4](bugs/README.md), and were not repeated on separate machines. Those fixes [cost some speed](cost-of-the-fixes.md).
The return of the usual latency has since been [worked on, and measured on one machine](bugs/the-backlog-of-a-cut.md).

Ten VMs with the `larkspur` round trips, 4 cores for a keeper and 2 for an acceptor, and 4,500 requests a second. The usual median was
about 28 ms and the p99 38, but the VMs' speed varies. The third column pools five runs, from 5ab0fcc to 0005166. The next has eight with membership in the log, from 48acc7d to 0cafa27. The last has values: one run of each fault, against a usual median of 38 ms and a p99 of 58, and four power cuts at 3,000 requests a second on stores with small files. No answer was wrong in any, and every record was read back.

| fault | | 391c1fb, one run | to 0005166 | to 0cafa27 | df487ff |
|---|---|---|---|---|---|
| Power cut, two acceptors stay down | writes resume | never | after 1.4 to 2.0 s; 7 of 7, with six different pairs | after 1.9 and 2.0 s | after 1.4 to 1.7 s; 4 of 4 |
| The leader's disk at 5 MiB/s for 20 s | replaced | never | after 1.9, 2.0 and 1.9 s | after 1.8 and 1.9 s | after 1.8 s |
| | usual latency | 0.5 s | within 0.5 s | at once, and 1.5 s | at once |
| Site-a cut off for 30 s | usual latency | 3.5 s | 1.0 to 1.5 s, four times | 1.5 s | 1.5 s |
| Site-a cut off for 2 s, and for 5 s | usual latency | | 0.5 s, and **4.5 s** | | |

In two of the earlier runs the first leader's VM was slow, so three of the four long partitions were judged against a median of 35 or 51 ms. While
the keepers caught up after them, the median was 33 to 47 ms. [The journal](after-a-partition.md#what-is-left) explains the misses, and has more.

## Links

The same VMs and load, a new cluster for each run, a fault of 20 s, and 12 s watched afterwards. The usual median was 26 to 40 ms, as the hosts' speed varied.
"Before" is 48ba53e. "After" pools four builds that differ a little; [the journal](lossy-links.md) has each. With 391c1fb, a 50 Mbit/s cap took 4.3 s and 14 s.
At df487ff, with values, that one cap was repeated once: the leader was replaced after 1.9 s, and the latency was as usual after 1.0 s.

| fault | | before | after |
|---|---|---|---|
| The leader's link at 50 Mbit/s | replaced after | 1.7 to 3.0 s, in six runs | 1.4 to 2.4 s, in sixteen |
| | usual latency after | 1.5 to **5.5 s**; over 2 s in four of six | 1.5 or 2.0 s fifteen times, and **2.5 s** |
| At 10 and at 200 Mbit/s | replaced after | | 1.7 and 2.2 s |
| | usual latency after | | nothing failed after 1.5 s, but the median or p99 touched the limit until **11 and 2.5 s** |
| The leader loses 10% of its packets, at 300 to 8,000 requests/s | replaced after | **never** | 2.0 to 2.5 s, in five |
| It loses 5% or 30%, or has 200 ms added | replaced after | | 2.4, 1.9 and 2.0 s |
| | usual latency after any of those eight | | within 0.5 s |
| All three keepers at 50 to 500 Mbit/s | the lead | stayed, in one run | stayed in five runs; **one election** in the sixth, and **five** in a seventh, whose cause is mended |
| | usual latency after | **6 s** | 1.5 to **6 s**, and twice a stray half second at 10.5 or 12 s |
| All three lose 10%; or five times the writes that they can take | the lead | | stayed |
| Site-a cut off | usual latency after | 2.0 s | 1.5 s, and **over 12 s** with a leader whose VM was slow |
