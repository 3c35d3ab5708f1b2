# Tests that failed now and then

**Who found them.** Runs of the full check on a busy machine. Each was then repeated under load until it failed.

## `planted_bugs_are_caught`

**How it showed.** With 40 copies on three cores, it failed 36 times of 103. The planted bug was caught each time, but the expected words were not in the report.

**Cause.** The benchmark showed only the first 20 wrong answers. With many requests in flight those were all of other kinds, and a lost write is judged late.

**Fix.** The first wrong answer of each kind is shown too. The test is unchanged, and passed 80 times of 80 under that load.

**Test.** `a_new_kind_of_wrong_answer_is_shown_however_late_it_comes`.

## The tests of `declare-lost`

**How it showed.** In about one run of ten under load, the cluster served at once, where the test expected recovery to wait.

**Cause.** The tests were wrong. They leave a write with two acceptors, and take it to be in doubt. That holds only if it was secured, and it is not while the leader's backup
is the standby at its own site, as happens when the other is late. Recovery then rightly drops it.

**Fix.** The command line's tests repeat the write until two acceptors' folders show it secured, and three lack it. The scenarios stop the second keeper of the first site beforehand.
What they demand is unchanged.

## `a_link_comes_back_without_what_was_sent_while_it_was_down`

**How it showed.** In 14 runs of 30 under load, a node could not listen again at its own address.

**Cause.** A port has had a thread of its own since the fix for crowded ports, and closed only when that thread next ran.

**Fix.** Dropping a port stops its listening at once. The test is unchanged, and passed 25 times of 25.

## `SlowLeaderIsReplacedByTheHealthyStandby/delayed_link`

**How it showed.** With five or six loaded clusters on three cores, the leader was replaced after 11 to 18 s in 5 runs of 10. With three clusters, all 6 runs passed.

**Cause.** The starved standby's own pings took about 100 ms, which is not a third of the leader's. So the first test of the links rightly found no much better keeper, and the next came seconds later.

Nothing was changed. In `./check` the test has 16 cores to itself.

## Not seen again

All on three cores of a busy machine. These are too few runs to call any of them fixed.

| test | runs that passed |
|---|---|
| `two_lying_folders_are_named_and_change_nothing_that_is_salvaged`, since it waits for its first trim | 7 of 7, and 14 of 14 without starting the salvaged clusters |
| `StatusNamesWhyWritesAreRefused/slow_link` (K33), beside two to five other clusters | 9 of 9 |
| `EqualMachinesKeepTheirLeader` (K34) | 2 of 2 |
| `ShardWithoutAQuorumHoldsUpNoOther` (K34) | 3 of 3 |

## `TestBothSitesLostAfterAcceptorsHaveMoved`

It failed once in a full check. The test started each new keeper just after its own `replace`, where the runbook copies the bundles after the last. Usually the first keeper then led, and the later
commands were committed. That time shard 0 waited for `declare-lost`, so none was. Two keepers led a shard each without the third's address, and no write went through that one before `apply`.
The test still starts them early, and now gives all three the last file, which they reload. An independent check agreed that the test was wrong, and that it is as strict as before.

## `TestDeletingAnEmptiedRangeUnseatsNobody`

**How it showed.** In two of five runs of the whole stage, the first delete did not end within the test's 10 s. Nothing was refused in the second of those, and no leader gave way.

**Cause.** The test says that it times an idle cluster, but did not wait for one. All three keepers were still merging what the sweep had written.

**Fix.** The delete beside the merges must still succeed and unseat nobody, but may take the usual patience. The three that get 10 s now follow once the merges have ended,
and the leader has forgotten the range. On a crowded machine the first took 5.6 to 21 s, and the idle one 4.5 to 9.7 s, of which 4 s are computing. So the margin is still thin on a slow machine.

## Two deployments at one address

Not seen to fail. Each deployment drew one of 50,000 networks at random, and all use the same ports. Each now claims its network, as a cluster claims its ports.

## The campaign's `values-soak/0`

It failed with `-seed 41`: a deleted tracer was still in a file of values at all three keepers after 90 s. The tracer is there to show that a pass over the headers has ended.
In that round every body is a value, and this one lay among live values, in a file that [need never be compacted](../docs/threat-model.md). The headers of its slots had long been trimmed.
So the check was wrong. Where the tracer is a value, it now requires instead that every segment of that moment has gone. Other rounds are unchanged.

## Seed 81014240, with moves

The simulator's operator turned back to a dead keeper just as the step that removed it was being committed. That made it a new move onto a dead machine, which rightly waits, while the log serves.
The story means to start that keeper if the move has ended, but looked only before its proposal. It now also starts one whose removal was signed before that proposal was applied. Any other stays dead, as before.

## `ASalvagedLogIsNotBegunTwice`

It failed once in `./check`: the salvaged log was begun again. It waits for a keeper's note before it kills every node, but took any file in `begun/` for that note.
A temporary file is there for as long as the note's sync takes, so on a busy disk the kill could come first. The run kept no logs, so this cause is from reading.
It now waits for the note's own name, and demands the same. It then passed 32 runs of 32.

The window itself is real, and beyond the budget. It takes the loss of every keeper that has run and of five acceptors' disks, within about a sync of a salvaged log's first commit.

## `AfterBothSitesAreLostEveryRequestIsAnsweredBeforeTheRefill`

**How it showed.** It failed once in CI, and its output was not kept. We never saw it fail by itself: 19 runs passed, and so did 60 further losses of both sites in loops,
16 of them with nodes frozen at random. No value was wrong, and no final check failed. So the cause below is a proven way for it to fail, and only the likeliest for that run.

**Cause.** The test was wrong. It wipes both sites under load. If the leader has just then sent a slot to one or two of the five acceptors that are left, recovery rightly waits for
`declare-lost`, which the test never ran. We froze the keepers at 592 random instants of that load, and the acceptors' logs were in that state at 11. With the state forced by a cut,
the test failed after 90 s with "no leader".

**Fix.** When its first request fails, it now does what `TestBothSitesLost` does. It declares the two lost only if `status` asks for that, and the logs show the doubt. Any other run is judged as before.
With the state forced it passed 6 runs of 6, unforced 43 of 43, and 5 of 5 with random acceptors cut off before the loss.
An independent check found it as strict. Each of the other tests that wipe every keeper beside a dead acceptor follows the runbook or has no load.

**A wrong guess.** The refill's pace follows the load, so it might have ended before the requests. It is far from that: over 3,100 values were always still missing.
On a crowded machine the slowest request took 4 s, of a patience of 90.

## The new tests, repeated

Of the Go tests written since a8e91248, 65 ran once and some of the shorter ones again, four at a time on four crowded cores. 101 runs passed. Two of `importing` waited for ports until they
gave up or were ended: each held a block for its source and needed another for its target, and that run had only five blocks. That package holds up to five while it waits, and `./check` has 16.
So nothing was changed. Give `$BLINDLOG_PORTS` more than five blocks for it.

## A client that never closed

At a load average of 500, `TestLostRightsAreLostAtEveryKeeper` passed all its assertions, and then hung in `Close` of etcd's Go client (3.6.17).
That client forgets a refused watch at once, while the watch's goroutine has yet to report its end. If the call ends first, nobody takes that report, and `Close` waits for it.
Against etcd 3.4.23 itself, with eight goroutines whose watches were refused, 10 clients of 128 hung in `Close`. So the tests' clients now close their watchers in the background.

## A seal with nothing to forge

In the same run `TestTheTrailOutlivesEveryKeeperAndShowsWhatACrashMayHaveDropped` failed, because a forged seal passed. The test set the first shard's link to zeros.
By reading, only a seal with no page in that shard passes so, and its real link is zeros. Keepers send their pages to the shards in turn, so that can happen early on. The test now forges the first link that there is.

## An `apply` that moved every node

`TestAStreamThatIsReadSlowly` failed once, because a stream and a Range differed in `raft_term` alone. There had been an election between them, on an idle machine.
In the plain harness each node's file has the addresses of its relays, and the administrator's has the real ones. So the test's `apply` of one right also moved every node, and ended every link.
That test now runs without relays, which it never used, and still compares whole headers. A few other tests apply in the same way, and then issue a certificate. They have not failed so, and are unchanged.

## A cut before the first configuration

`TestOnlyAFewRequestsWaitOutALongCut` failed once: its calls waited for the whole `request_timeout`. The standby's folder had no note of the log's life, and the other keepers wrote theirs half a second after the cut.
So it was cut off while the cluster was still being founded. A keeper that has never heard of a configuration cannot check rights. It holds each call until the timeout, ahead of the queues that the test judges.
That is unchanged, and is in the known issues. A [quicker `status`](an-idle-cluster.md) made the race likelier, and any test that begins with a fault could meet it.
The harness now hands over a new cluster only when every keeper has that note. That [narrows the race](promise-check-11.md#two-later-changes), but does not close it.
