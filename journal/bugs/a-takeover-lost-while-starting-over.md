# A takeover was lost while its keeper started over (K197)

**Who found it.** CI, which refused a landing when `TestAFullLeaderThatHearsNoStandbyIsReplaced` saved no write for 12 s. On crowded cores it failed 2 runs of 96.

**How it showed.** A leader was low on space, and cut off from a keeper with room. Puts were refused for as long as the cut lasted.

**Cause.** The shortage had made the leader trim its log. So the other keeper campaigned, and then had to start over with an empty store. That usually takes milliseconds, and its campaign then goes on.
On a busy disk it took 0.85 s. The deposed leader filled the vacancy after 0.7 s, and the campaign went on only while no later ballot was known. An empty keeper ranks below any that serves reads, and across a cut nobody feeds it.
0.2.0 has the same rule. Emptying a large store is likely to take that long every time.

Our first guess, from `status`, was that the keeper had been cut off while it lacked one value. The logs of the failed runs showed its campaign.

**Fix.** A keeper remembers whom it deposed across a cut. If it comes back from starting over and that one leads again, still unheard, it takes over again at once. So one slow start over no longer decides the outcome.
That holds for any reason to take over. It does so three times at most, since each try stops reads for a moment, and the trim point may outrun a slow disk every time.

We did not rank the empty keeper as if it were whole. It would then depose a leader that lacks a few values, and could still pass no trial of speed.

**Tests.** The four of `story::takeovers` in the simulator, with the mutants `no-retake`, `retake-for-ever` and `retake-from-a-leader-that-is-heard`.
On real processes, with the keeper paused for 1.5 s as it starts over, 6 runs of 6 failed before, and 0 of 12 after. The test that CI ran keeps its limit. It had [a fault of its own](../tests-under-stalled-disks.md), which is mended.

## What is still open

K198: a keeper that lacks values does not take over from a leader that is only low on space, and across a cut nobody feeds it. So puts stay refused until the cut or the shortage ends, though A7 promises a new leader in 3 s.
It takes a keeper that restarts after it has started over, or one that got the lead for another reason and lost it again before it had rebuilt its values.

No fix was built. The rule is there because such a keeper rebuilds each value that a client reads from the acceptors, for hours at full size, and `TestAFullLeaderDoesNotGiveWayToAKeeperInMidRefill` requires that reads go on.
A fix would have to weigh how much is missing, which an empty keeper learns only by leading.
`a_keeper_that_restarts_after_starting_over_still_replaces_a_full_leader` is expected to fail.
