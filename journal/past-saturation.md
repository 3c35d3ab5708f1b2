# Past the links' saturation

**This design was taken back in 407d83d6,** since [an import failed puts with it](final-checks.md#what-the-full-check-found). The cause [lay elsewhere](after-a-cap.md), and the design [is back](paced-credit-again.md).

On [ten machines](ten-machines.md#speed) an overload cut the rate by a third, and [on one](the-worst-seconds.md) a modest client waited 200 ms beside a flood.
A crowded machine can show neither. So we ran the real keepers and acceptors in virtual time, with the `larkspur` delays, a cap on each keeper's link, and no limit on CPU.
The program is in c9318d74: `cargo run --release -p sim --example lab -- link=280 rate=30000 pre=3000 secs=3.5 from=1.5`. Each figure from it is one run.

Links of 280 MB/s carry 23,000 writes of 8 KiB a second. Offered 20,000 the cluster kept up. Offered 22,000, **it saved 7,100.**

## The cause

With [spreading](spreading-values.md), credit loads the links, and the leader's window only follows. A standby's credit follows its link, since its writes cross that on their way to the leader.
The leader's own writes cross nothing. Their credit tripled in each millisecond, up to 16 MB, which is 250 ms of its link. Commits waited behind that, the window shrank for everyone,
and the standbys fell below the rate at which they spread. Values that had waited 350 ms were then sent a second time.

## What was tried

30,000 are offered on 300 connections, and 300 more on 30 modest ones, whose usual median is 27 ms. Connections share a link in turns.

| | saved a second | modest median and p99, ms | |
|---|--:|--:|---|
| Before | 9,600 | 222; 546 | |
| Credit returns at the outcome, as first designed | 21,200 | 201; 338 | A keeper takes the others' queue for a longer way. |
| The window grows by a fifth at most after a late commit | 15,000 | 174; 300 | The leader's clients still take too much. |
| That, and the leader's queue is fair by connection | 15,200 | 133; 216 | |
| That growth, and each keeper is told its part of the window | 18,100 | 105; 204 | A third loop. |
| **The leader's credit returns once its backup has answered** | 20,500 | 156; 292 | |
| And credit is paced | 20,800 | 138; 239 | |
| Instead, credit aims at 15 ms of queue and not 50 | 15,100 | 157; 471 | Lumps are longer than the aim. |
| Paced, with that aim | 22,700 | 73; 105 | See the next table. |
| **As built,** where modest connections also go first | 23,100 | 61; 103 | |

A short aim takes a wait for a core for a queue. We let each node run 3 ms in every 18, at random, under 5,000 writes a second.

| the aim | refused | |
|---|--:|---|
| 50 ms, as before | 0 | |
| 20 ms | 6,718 | |
| 20 ms, and the way counts as longer once halving the credit has not helped | 0 | With one queue for each link, that took a queue for the way: 14,000 saved instead of 19,700. |
| Eight times the jitter | 0 | Lumps are jitter too, and feed on it: the modest median was 215 ms. |
| **512 KiB, within 15 and 100 ms,** as in FAST TCP | 0 | The pace must also keep what it allowed while the thread slept. |

**That is the price:** on those starved nodes, over four seeds, p99 is now 561 to 972 ms, where it was 287 to 607.

| other cases | before | after |
|---|---|---|
| One queue for all of a link's connections | 6,800 saved | 18,900 |
| Links of 120 MB/s, offered three times their 9,900 | 3,900 | 9,750 |
| Links of 83 MB/s, offered 10,500 for their 6,800 | 2,500 | 5,800 |
| The leader stalls for 0.5 s under 15,000 a second | 24,173 refused | none |

## On real processes

`scripts/worst-seconds --dir /dev/shm` on a 32-core VM, a3c2a8ad and this change in turn, three times. Here CPU is the limit. The host kept the VM waiting for 1 to 4 cores' worth,
so that p99 at the steady peak was 46 to 205 ms, and in one run of the new build 1.1 s, with the generator itself 0.4 s late.

| 120,000 offered | before | after |
|---|---|---|
| Thousands saved a second | 38; 38; 43 | 52; 45; 48 |
| The modest client's median, ms | 214; 212; 203 | 106; 107; 104 |
| Its p99 | 378; 364; 324 | 175; 192; 168 |
| Its refusals, of 1,500 | 15; 5; 0 | 0; 0; 0 |

The table of the worst seconds in `docs/flow-control.md` is from these three runs, near a6f42cd3. Its last three rows are from [one run of 80a0c6cf](the-worst-seconds.md#first-figures).

## The limits that stay

- **A modest client does not keep its usual latency.** Its slot commits behind the window, which aims at 75 ms when a disk or CPU is the limit. The rest is probably the wait for a core.
- **A jump from idle misses 50 ms.** In virtual time a jump to 40,000 has a p99 of 42 ms, and one to 60,000 of 47, against 30 when steady. So the budget's ramp costs 12 to 17 ms, in the first round trip.
  On the VM, with half as many reads beside them, the worst second had 92 to 260 ms at 40,000, and 167 to 557 at 60,000. The steady peak takes 22 of its cores, and it saves about 50,000 writes with no reads.
  So 60,000 is over its capacity, and at 40,000 a backlog drains slowly. The generator's own p99 was 5 to 43 ms late. The nodes touched no more fresh memory for each write than at the steady peak.
  Threads are doubled every 16 ms, which should cost a jump 10 to 20 ms. That was not timed apart.
- **A killed leader stops writes for 0.34 s.** The kernel frees a process's memory before it closes its sockets, and the process was gone only after 225 to 284 ms.
  The vacancy was seen 20 to 45 ms later, and the election took 125 to 165. In virtual time the whole gap is 110 ms. Only a shorter timeout could beat the kernel, and it would take stalls for deaths.
- **Under 32 MiB/s an overloaded leader still asks for trials.** Where a link has one queue, their padding then took the rate from 2,700 to 400 for half a second.
- **The 11 s after a cap** did not show in virtual time: p99 was as usual within a second, before and after. But the former leader then padded its link with up to 200 MB/s for the trial that it owed,
  and such trials are up to 10.5 s apart. On VMs whose network takes CPU, that may be what was seen. PC5 was not worked on. Its test passed its one run, and keeps its mark.

## Two fragile tests

**`TestRefusalsOnASlowLinkEndWithTheirCause`** half fills a standby's link. But that standby is the backup, and feeds the same values to the other standby, which fills the link. On a quiet machine its lag starts a race, which ends the feeding.
On a crowded one the other standby lags too, the race is called off, and the overload is real. In virtual time with pauses, two seeds of three failed so.
Now a standby that alone has had to refuse is not chosen as the backup while its writes keep queueing. An overload also lasted while credit was short for half the time, however little was refused. It now ends once what is refused would have fitted.
Five at a time on five cores of a machine with a load of 180, the test failed 3 times of 5 before, and once of 5 after. We did not trace that one. With fewer clusters beside it, it passed six runs of six.

**`TestRefusalsOfBurstsEndWithTheirCause`** failed its control with the overload in the keeper's log. At 128 puts its connection is an import, whose refusals wait out the cap. The control now accepts that log line too.

Others are as fragile as before. With five or six clusters on those cores, `TestAnOverloadIsRefusedOnArrivalAndTheRestIsSaved` failed once with an early form of this change, when links timed out, and once without it.
Beside the default scrub, slow disks saved 70 to 90% with it and 72 to 94 without, where 70 are demanded. A slow leader was replaced in 1.6 to 2.3 s, three clusters at a time, with no change to the ranking.

## Wrong guesses, and what was not folded

- We blamed late pieces, and what the leader sends in their place. Turning off that supply, or the pauses that it causes, changed no figure.
- Holding back the leader's credit only while it spreads seemed safer. On links of 1 Gbit/s it then swung between the two ways, and saved 8,000 where it now saves 10,000.
- Returning it one run earlier was meant for links of 50 Mbit/s. Those gained nothing that we could measure, and 1 Gbit/s fell to 8,100 again.
- The least round trip of the pace first scaled with `request_timeout`, like the other times. With the ten minutes of `verify/failover`, that allowed 2 MB/s. It now scales with `batch_interval`.
- As a cap on the window, the ration would need the commit's time, and on a LAN would slow a disk with gigabytes free. The throttle must halve a rate, which a window of a few writes cannot. Reads cost a keeper's own CPU, which no credit measures.
  So all three stay. The throttle lost its own timing of commits. Admission took only a silence of over 0.5 s for a pause, and so refused reads after a stall of just that. It now takes 0.3 s.
