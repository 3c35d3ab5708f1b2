# All the tests on two cores

`./check` is meant to pass on two cores, and had never been run whole there. Under `taskset` it took
41 minutes after the build, and **three scenarios failed**. None gave a wrong answer. Two cores run four
scenarios at once, and these three are heavy: two saturate ten nodes, and one has twenty.

| the three, on two cores | failed |
|---|---|
| one at a time | none |
| all at once, at 47208fc | both that saturate |
| all at once, at 886cff4, and again after the fix below | all three |

Each row is one run. Starved of CPU, nodes fall silent for a second and leaders change every few seconds.
The scenarios that saturate then wait 90 s in vain for every node to catch up.

**Our wrong guess** was that only the tests were at fault, and we made them run alone (41883c5). An
independent check refused that. It found links to standbys that had overflowed their queue of 256 MiB,
in a run where no node ever stored more than 163 MB.

## The fault

A feeder that heard of no progress for a second sent its whole window again, 32 MiB. But the entries were
late, not lost, so the copies queued behind them. While the copies passed, the standby again made no
progress, and was sent more. In the simulator, a feed that is 5 s late took 3,667 entries for 747 slots.

Since 086ea7d a stall alone sends nothing again: the follower asks, when it sees a gap. In case the very last ones were lost,
a stalled follower is sent just the last entry once a second, which shows it the gap. No seed needs that, since
their clients never stop writing, so it has a script of its own. We did not try a window that opens slowly: the
late originals would have opened it, and every byte would still have gone twice.

## The same fault again

The two scenarios still failed together, and a queue still overflowed. A standby subscribed anew whenever it lost sight of the
leader or changed feeder, and each new subscription was sent a whole window: 3,583 entries for 707 slots, in a script that now
guards it. Since ebfa3fc only a gap makes a new subscription. The two, unchanged, then passed together twelve times of twelve, on six 2-core VMs.

Acceptors cannot be flooded in this way. A new session begins with a Prepare, which queues behind the old one's shares.

## A needless election

**`TestShardWithoutAQuorumHoldsUpNoOther` failed about one run in five on 2-core VMs**, even alone: 4 of 24 before these
changes, and 10 of 36 after. It is unchanged. Its twenty nodes and its flood touch 3 GB of new memory, which
[those VMs supply slowly](pages.md), so most failures are a VM's first run. Heartbeats then come up to 1.5 s apart, the healthy
shard holds an election, and a write's outcome is unknown. No single thread stood still for that long; the delays add up. Links that
yield more often did not help (4 failures of 36, against 5), nor did a fairer runtime. A lower priority for clients' threads may: 3 of 64
against 8 of 56, which is too little to risk the peak's latency on.

All of those tried to make the heartbeats prompt. But a standby's probes take the same kind of path, so it can tell that it is starved itself.
Since e70ccfb a leader's silence counts only while those probes are answered promptly: a gap between two answers counts for 117 ms at most.
A healthy standby campaigns as soon as ever, and one that is answered every 500 ms waits 3.5 s. Taking turns on 24 such VMs, the unchanged
scenario failed **4 times in 131 before, and never in 131 after**. Three of the four were a VM's first run, of twelve for each version. That is few, but it is the expected cause.

**That change let elections go round for ever**, in 7 seeds of 490,000, which an independent check found. Keepers take turns, and the turns had been timed on the acceptors'
clocks, the same for all. Now a keeper with a slow clock could lose its turn to one that was far behind. That one stepped down at once for the better, but its
campaign had begun everybody's wait anew. Since 77eea61 a keeper does not campaign if it would step down.

The scenarios with twenty nodes now run alone on fewer than 16 cores, which the check accepted: in the
whole run, that failure came before any fault was injected. Beside the two that saturate, the scenario later failed
twice in another way, with a write timing out during one of many elections.
