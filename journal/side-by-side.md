# Taking work off the two threads that everything passes

**Problem.** Once [the disk had room](pages.md), overwrites still stopped near 50,000 a second, with the disk
idle a tenth of the time. At 40,000 the executor took 0.67 of a core, and so did the one chore that finds live rows.
On a host that slows by 40%, that is also the peak's margin gone. And small transactions had become
[slower than they once were](shared-disk.md#what-it-costs-other-traffic), with the executor at 0.98.

All three changes are e1a32fb.

- **A scout looks up rows for the next run** while the executor is busy with this one. We first sketched a pipeline,
  with a stage that takes commands from the queue. That adds a step to every write, and a third place from which commands
  must be handed back. The scout only reads the queue, and nobody waits for it. Its rows cannot be stale, because the run
  adopts the scout's snapshot.
- **Reading old entries and judging their rows are two chores**, which run at once. Several whole chores at once would
  need to know where each ends before it has read.
- **History is swept every 256 writes, not 32**, unless it is a thirty-second over its budget. Starting the scan
  through some fifty layers was over half of the sweep.

| the executor's share of a core, on one VM | before | after |
|---|--:|--:|
| the peak | 0.59 to 0.68 | 0.47 to 0.59 |
| the same on another VM, taking turns, three runs each | 0.66 to 0.70 | 0.58 to 0.59 |
| 60,000 small transactions and deletes | 0.84 and 0.98 | 0.71 |

Overwrites with full cleaning now reach 57,000 to 77,000 a second, as the host allows, where five tries of six had stopped at 46,000 to 50,000 and one reached 64,500.
The scout buys only room: [switched on and off](pages.md#trying-eight-things-in-one-run) at the peak it cost 2% of the median, which is
near the noise, and on 8-core VMs it added up to 0.3 cores to small transactions and took nothing off their latency.

**The simulator had never run a look-ahead.** Its state machine wraps the real one, and did not pass `prepare` on. We noticed
because a scout with stale rows survived 30,000 seeds. Now seed 13 catches it. A second mutant survived even then, and showed that the
flag it removed was not needed.

What is left on the executor is flat: two fifths is making batches, mostly by copying, and a quarter the commands themselves.
