# Leadership on a crowded machine

[The ranking](one-ranking.md) moved the lead between equal keepers in a full check, and took up to 10 s to replace a slow leader when CPU was short.
No log had the scores. So first each move came to log both, and `RUST_LOG=scores=trace` every one. `BLINDLOG_KEEP_LOGS=FOLDER` keeps the logs of Go tests that pass.

## What the traces showed

| seen | cause | change | its test |
|---|---|---|---|
| On loopback, leaders asked for trials at 201 MB/s, the rate for a lossy link, and link times leapt from 60 to 520 ms and back. | **TCP's resends counted as losses.** TCP sends its last segment again if the acknowledgement is a few milliseconds late, and a peer that has nothing to answer delays that by up to 40 ms. Of the machine's 52,169 resends, 51,037 were reported back as duplicates. | Duplicates are subtracted (`tcpi_dsack_dups`, Linux 4.19). | `a_late_acknowledgement_is_no_loss` |
| Under a light load one resend was a rate of 5% or more. | A sample is a quarter of a second. | The first loss of each sample does not count. | `a_leader_that_loses_a_stray_packet…` |
| By reading: two polls 100 ms apart made a link slow. | A gap of the keeper's own thread counted for up to 100 ms, which is the limit. | It counts for 50. | `a_leader_that_waits_for_a_core…` |
| Healthy clusters ran trials most of the time. | A leader that lacks CPU is short of credit. A trial of links then adds 21 bytes for each of the log, to the 4.7 that are real, and CPU gets shorter. | No link is tried unless the leader's is plainly slower than the idle standby's. | Counted below |
| One slow sync brought 3.5 s of padding at 32 MiB/s from each standby. | A trial ran to its end. Clusters on one disk all see the same slow sync. | Padding stops 0.4 s after the last request. | `one_stall_of_a_shared_disk…` |
| Two replacements took 55 and 59 s. | Trials had failed before the fault, and the pause had grown. A leader that already counted as slow could bring no news. | Two flags became a grade, which rises as the time doubles. A rise renews the trial. One that has failed already is not begun. | None of its own |

The first row probably explains the move in `TestSparseValuesAreRepairedManyAtATime`, whose logs are gone. An acceptor answers a leader's shares only after its sync, and a standby's probes at once,
so a slow disk makes only the leader's link look lossy. We had guessed at scheduling. An attempt to stage it with slow syncs moved no leader in six runs of the old code, but at a load of 400, where no standby passes a trial.

## Counts

`TestSlowLeaderIsReplacedByTheHealthyStandby` and `TestEqualMachinesKeepTheirLeader`, twice, with five clusters on six cores. The 32-core VM's load was 150 to 210, and the first run had three more clusters beside it, so this is no fair timing.
In `./check` the first test has 16 cores to itself.

| | over 3 s | longest | link padding asked of a keeper, on average | equal machines that changed leader |
|---|--:|--:|--:|--:|
| Before | 10 of 12 | one never, then 59 s | 4.1 MB/s | 0 of 8 |
| All but the fourth row | 4 of 12 | 5.8 s | 6.6 MB/s | 0 of 8 |
| All | 5 of 12 | 6.4 s | 1.2 MB/s | 0 of 8 |

In three of the last five that we traced, the leader gave way after 1.1 to 2.2 s. The rest was the test's put, waiting behind the backlog for CPU.

## Wrong guesses

- **That jitter collapses the budget.** With syncs of 1 to 300 ms drawn ten times a second, the simulator refused none of twice the bursts of `TestRefusalsOfBurstsEndWithTheirCause`, in six seeds.
  With eight clusters on two crowded cores that test failed once in 22 runs that started. Round trips on loopback then took 300 to 900 ms, so the overload was real.
- **That an overload feeds itself on a half-full link.** `TestRefusalsOnASlowLinkEndWithTheirCause` failed three times of four at loads near 200, two of them with [a rule that is gone](the-worst-seconds.md). In a simulated copy, on seven links from 27 down to 12 Mbit/s, refusals ended within 0.3 s of the cap. The cause is open.

## A story that passed by luck

`a_worse_leader_is_replaced_across_a_cut` failed for its capped disk with 12 of 16 other dice (`STORY_SEED`). Across the cut only a third of the clients reach the leader, and the disk just carries those.
That case now has three times the clients, and passes with all 16.

## What is left

- A leader that is only short of CPU keeps the lead, even if a neighbour on its machine is the cause. No trial could show that a standby has more.
- A shortage of credit still has the disks tried, whatever its cause.
- An idle shard now syncs once in 5 s. It still signs a score and probes seven acceptors twenty times a second.
