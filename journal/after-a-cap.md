# After a cap on the links

Two tests failed now and then. We ran many copies on six cores of a crowded machine, with a temporary log line for each write, each large message and each ended session.
Copies of `TestABriefCapFailsNoPutOfAnImport` ran three or five at a time, and those of `TestRefusalsOnASlowLinkEndWithTheirCause` six to twelve.

## `no leader` beside a leader

[The final checks](final-checks.md) blamed writes that ran out of time at their keeper. That was a wrong guess: no keeper lost sight of the leader in these runs.
The refusal came from the leader's own queue (`term/proposer.rs`).

1. At the cap, 20 to 40 MB are on their way over the leader's link, which now carries 6 MB/s. Heartbeats wait behind them.
2. After 1.05 s the leader gives up the sessions of the two acceptors that it can do without.
3. A third session ends. By reading, its acceptor asks for a [spread](spreading-values.md) value that the leader forgot after 0.7 s. The requests for new sessions wait behind the same bytes.
4. For 0.2 to 0.9 s the leader has no quorum. A write whose 1.25 s ended then got `no leader`. An import offers a write again only after `too many requests`.

| option | |
|---|---|
| Keep the sessions | They are the core's way of sending again what was lost. A longer cap would end them anyway. |
| Let an import retry `no leader` | In a real outage it would wait a minute, and other clients would still get the wrong message. |
| Say `no leader` only after 2.5 s without a quorum | Three dead acceptors would first be called an overload. |
| **Say `no leader` only if too few acceptors are connected and last said that they would vote** | Chosen. Leadership already takes silence on a standing connection for a slow link. |

| five at a time | failed | the slowest put of a run, of 5 s: median; worst |
|---|--:|--:|
| Before | 6 of 25 | |
| With this rule | 0 of 25 | 3.3; 4.6 s |
| And [paced credit](past-saturation.md) | 0 of 20 | 2.6; 3.3 s |

The slowest puts wait 1.2 s at a standby, while the leader's own clients wait for nothing, and are then caught in the cap behind a second's work. At 5 s such a put would time out.

**Paced credit was not the cause.** It loses the quorum more often (8 runs of 20, against 5 of 25), and so showed the wrong message more often. It leaves this test more room.
It was not brought back, since there was no time to run all timed tests with it many times, and it doubles p99 on starved nodes. Reverting 407d83d6 restores it, with conflicts only where the next two rules came back.

## Refusals that outlast the cap

The cap ends at 5 s, and no put that begins after 10 s may be refused. A put of 1 MiB comes every 2 s, and small ones wait 0.4 s behind it. They are refused if the overload still lasts.
Two rules had cured this, and had been taken back together with paced credit, though they do not need it.

- **The slow standby was chosen as the backup again,** and fed its own clients' values to the other standby. That doubles what its half-full link carries. Both failed runs showed it.
  A standby that alone is overloaded is now not chosen while its writes keep queueing. Every keeper tracks that, so a new leader knows it too.
  The other's smoothed round trip must be within 50 ms. An independent reading found that a slow one would keep the first one's writes queueing, and so stay the backup.
- **The overload ended only after 1.25 s of spare credit,** of the 1.5 s between two large puts. It now ends once what is refused would have fitted.

| | failed | the last refused put began at | the overload ended by |
|---|--:|--:|--:|
| Before | 2 of 39 | 10.5 s | |
| The first rule | 0 of 42 | 8.5 s; after 8 s in 9 runs | 9.8 s |
| Both, as they had been | 0 of 24 | 8.5 s; after 8 s in 1 run | 9.5 s |
| And the other standby may never be late or slow | 2 of 40 | 10.5 s | |
| And past refusals add nothing while credit is to spare | 0 of 20 | 9.1 s | |
| As built | 0 of 24 | 8.7 s | |

The two failures had a backlog until 8.7 s, and so much had been refused that the overload took over 1.4 s to end. It now ends 0.63 s after its backlog.
The longer backlogs probably came from moments in which the other standby was late, so its smoothed round trip now decides.

**What is left,** seen in the simulator. If writes are small and steady, none queues once the standby is relieved. It is then the backup again after 3.5 s, until its next overload.
And the relief waits until the other standby has caught up, through the same full link. Fully overloaded, a link that carries 120 writes a second now saves 118, where it saved 83.
