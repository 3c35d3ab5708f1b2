# Replacing a slow leader sooner

`TestSlowLeaderIsReplacedByTheHealthyStandby` allows 3 s, and took 3.04, 3.04 and 4.17 s in a full check. Its six clusters need about two cores each before any fault.
We traced it on 12 cores of a shared 32-core VM. Six cases fill those, which is harder than the check's 16. Four cases have slightly more room than in the check.

## Where the time went

| step, in 18 runs of a case with six at once | seconds |
|---|---|
| Until the leader gives way | 0.7 to 1.6, and 1.8 to 1.9 for blocked reads |
| Until the heir campaigns | Up to 0.2 for disks, 0.25 to 0.4 for links |
| Until it serves. Its opening waits for a standby, and both are slow. | 0.1 to 0.6 |
| Until the test's `blindlog status` shows that | 0.1 to 0.7 |
| The test's put, behind the backlog of its connection | 0.3 to 1.5 |

## What changed

| seen | change | gain in its own step |
|---|---|---|
| A hung read counted after 1.05 s, and only then began a trial. | It counts after 0.6 s. | The leader gives way after 1.3 to 1.7 s. |
| The drain and the order each crossed the slow link. | The rival's wait for them is shorter by twice the link's time. | 0.25 to 0.4 s became 0 to 0.1. Unknown outcomes stayed at about 20 a run. |
| A capped disk's time stayed near the limit of 250 ms, since the first padded sync had 0.5 MB and the next 1 MiB. | The first has 2 MiB. | The slowest verdict fell from 1.6 to 1.4 s, in few runs. |
| The put shared a connection with writes of 120 KB. | Small writes pass large ones. A connection that is greedy with both sizes can get more than its share, but under twice that. | The put takes 0.1 to 0.8 s. |
| Healthy clusters were short of credit for want of CPU, so each standby padded the shared disk at 32 MiB/s or more. In 12 of 18 runs the heir did so at the fault. | The rule for links now holds for disks: no trial unless the leader's is plainly slower. | 3 of 30. In the simulator, 6 s of slow acceptors brought 335 MB of padding, and now none. |
| One run with blocked reads took 7.5 s. The heir lacked values, and neither other keeper could read them. So it counted as worse until the leader had hung. | Up to 1,024 missing values are overlooked beside a slow leader. | Too rare to time. It has a story in the simulator. |
| Healthy standbys at times lack values for 0.1 s. A keeper goes on feeding one that has left it for 1.05 s. We saw it take 12 MB without an acknowledgement for a crowded link, and send headers alone. | One that has been silent for two heartbeats is sent no bare headers. | Too rare to time. That this caused the 7.5 s is a guess. |

A job that stalls at the leader alone now costs the lead after about 1.4 s, or 1.0 s if a trial is already running. That was 1.8 and 1.45 s.

## Results

| on 12 cores | before | after |
|---|---|---|
| Four cases at once, 8 runs of a case | 1.5 to 2.7 s, median 2.1 | 1.3 to 2.2 s, median 1.8 |
| Six at once | 1.6 to 3.6 s, median 2.7, 8 of 24 over the limit | 1.7 to 2.6 s, median 2.2, 0 of 18 over the limit |
| Six beside a search of seeds at the lowest priority | not measured | 1.8 to 3.2 s, 2 of 18 over the limit |

The runs did not alternate, the sets of four differed, and other tests had the VM's other cores and its disk.

## Not chosen

- **A shorter drain on a slow link.** The order still had to cross it, so the step took 0.1 to 0.35 s.
- **A shorter wait or warm-up.** They take 0.7 s of every case, but are also all that keeps one stall from costing an election.
- **Another way for the test to find the leader.** Its polling counts against the limit, but leaving that out would loosen the test.

## What is left

With every core busy the margin is still thin. Each commit of the heir then takes 150 to 230 ms, and a profile shows no single cause.
The thousand seeds of equal machines have not been run since these changes.
