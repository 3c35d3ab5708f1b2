# Small runs and challenges wasted slow disks

**How it showed.** `TestAnOverloadOfTheSlowestDisksSavesMostOfWhatItCould/all_ten_disks` saved 63 to 78%, where it needs 70.

## Where the disk's time went

We logged each call of each staged disk, and each run of the window. This is the leader's disk in a run that saved 75%.

| | % of 1 MB/s |
|---|--:|
| Values, with their headers | 77 |
| Reads for challenges | 6.5 |
| Log and journal | 4.7 |
| Probes | 1.5 |
| Idle | 10 |

- **Challenges.** The leader reads two values a second for each of seven acceptors. They now come an eighth as often while any keeper refuses writes. A suspicion is settled as quickly as before.
- **The first late commit chose the aim.** It is twice the quickest commit, and small runs commit quickly, so a short aim stayed short. With 480 ms, runs had 68 KB, the disk synced 123 times in 15 s, and 70% were saved.
  With 1.1 to 1.6 s, 85 to 90% were. Each sync rewrites a few pages, and then the disk waits 10 to 20 ms for a thread: the test's two clusters keep its two cores 95% busy.
  The aim is now at least the quickest commit plus what the leader's disk takes for 1 MiB, up to 833 ms (`flow/own_disk.rs`).
- **The budget followed the worst recent rate.** One late run cut it from 1,232 KiB to 201. [One budget](../one-budget.md) had dropped [the damping](a-window-that-swung.md). A better rate now counts for as long as the disk has lengthened the aim.

## What was tried

Percent saved in each run, on two cores of a 32-core VM. All rows but the first have the rarer challenges.

| | all ten disks | beside the scrub | |
|---|---|---|---|
| Before | 75, 78 | 85, 56 | The second was being profiled. |
| Rarer challenges | 86, 71 | 88, 80 | |
| And a staged disk that does not poll, as in all below | 79, 83, 81, 78 | 83, 89, 89, 79 | |
| A least budget of 768 KiB | 89, 79 | 89, 94 | 14 puts timed out |
| The best recent rate | 85, 79, 90, 83 | 87, 83, 89, 83 | |
| That, and growth by 15% a trip | 84, 86, 83, 85 | 84, 84, 86, 80 | It would slow a disk with long syncs and a high rate. |
| Those, with twice the memory and more patience | 81, 87, 70, 88 | 86, 77, 85, 87 | The 70 had the short aim. |
| The longer aim | 80, 82, 86, 81 | 90, 86, 89, 87 | |
| The longer aim and the best rate | 92, 85, 82, 88 | 89, 90, 89, 89 | |
| **As built,** nine runs | 78 to 88, median 85 | 87 to 92 | None timed out. |

**A wrong guess.** `slow_disk.c` woke every 2 ms for each held call, which took about an eighth of the cores. It now sleeps up to 50 ms, and ends on time. That showed no gain, and one cluster alone on two cores saved only 80 and 83%.

## Costs, and what is left

- A commit on such overloaded disks takes over a second, where some runs had half that. Nothing changes while the leader's disk syncs within 12 ms, or carries over 21 MB/s.
- Under overload, an acceptor that discards data is first suspected up to eight times later.
- The aim of 90% is missed. Headers, log, journal and probes alone take 9%. Standbys also pad their busy disks for trials, with up to 7% of their bytes. When both did so at once, commits stopped for a second.
- A client's connection was once reset in this test. That did not recur in these runs, and is not explained.
