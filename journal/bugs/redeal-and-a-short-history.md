# With next to no history, `redeal` cancelled a watch that kept up (CL13)

**How it showed.** With `history_bytes = "64 KiB"`, puts of 8 KB on 20 keys, and `redeal` every two seconds, a watch at a standby was cancelled as compacted within seconds, in six runs of six.
It did not happen at the leader, without `redeal`, or with 2 GiB of history. The error is true, and no event is skipped in silence.

**Who found it.** A tester of the client API.

**Cause.** A standby counted as outrun (`keeper/src/feed.rs`) if it lagged by an eighth of the log and had 2 MiB unacknowledged. But a standby acknowledges only after 2 MiB, or at a heartbeat,
and a pass brings the trim point close to the head. So a sound standby met both conditions, and was fed entries without their values.
Its tail cannot tell those, and ended. The watch fell back on history, which had gone. A trace of three failed runs showed this each time.

**Fix.** It must also be late: its oldest unacknowledged message is a second old, or it has half of the window in the air, which is 16 MiB unless its disk has little room.

**Tests.** `TestAWatchThatKeepsUpOutlivesARedeal`, and `in_a_short_log_only_a_follower_that_is_late_or_crowded_is_outrun` (mutant `outrun-though-on-time`).

**Cost.** While the log is short, a standby on a link that is too slow may have 16 MiB of values queued, and not 2, before it is fed headers alone.
A standby that really is so late still gets no values. Its watches have then fallen behind with it, and need history that reaches back as far.

## A second cause: the standby started over

**How it showed.** With that fix the test still failed in one run of ten. The standby's links had been down for 150 ms, and its log said that it started over.

**Who found it.** The author of the fix, by repeating the test.

**Cause.** A pass over a small log takes the trim point to the head within milliseconds. A standby that lacked the last few slots was then behind it. That cost it its index too, with or without watches.

**Fix.** A pass takes only the slots that every standby has, or that have been committed for one to two seconds (`PassLimit`). A standby that has been silent for a second does not count.
Nor does the pass wait if room is short, so no client waits for a standby, and the disk's bound is as it was.

**Tests.** `a_standby_that_is_away_for_a_moment_does_not_start_over_for_a_pass` (mutant `pass-leaves-a-standby-behind`).

**Cost.** A pass ends a heartbeat later, and up to two seconds if a standby is behind. One that is away for longer still starts over, and its watches need history.

It also moved where a pass ends in the simulator's scripts. In `a_leader_whose_fifth_acceptor_is_full_is_replaced` the acceptor could then free a file, and was not full.
That script now takes what is freed as well, and passes with and without the fix.

## A third cause: the new leader had no tail

**How it shows.** At a keeper that is no member of the shard, a change of leader could cancel a connected watch as compacted, even one on a key that nobody writes.
It takes a history of some tens of milliseconds, as when a client compacts at or near its last put. Watches at standbys were not cancelled. The error is true, and no event is skipped in silence.

**Who found it.** A tester of the client API.

**Cause.** A forwarded watch is served from the leader's tail, and a tail runs only where somebody watches. The new leader starts one at its present revision (`Local::confirm` in `etcd-api/src/watch/source.rs`).
So the revisions since the watch last heard from the old leader must come from history.

**Fix.** While a keeper forwards watches of a shard, it asks every member once a second to begin an empty one (`Source::renew_tails`). That keeps each member's tail running, and needs no new message.

**Cost.** Standbys then read each batch and hold up to 64 MiB of it, as they would for a watch of their own. Each confirms one read a second for each such keeper. This was not timed.
Holding the sweep back for some seconds would have cost nothing there, but would have delayed every Compact, and would not have covered a short `history_bytes`.

**Test.** `TestAForwardedWatchThatKeepsUpOutlivesAChangeOfLeader`, six at a time on three crowded cores, failed 18 times of 18 before, and passed 60 of 60 after.

**What is left.** A tail ends if its keeper can confirm nothing for 2 s. After an election that takes longer, any watch needs history, forwarded or not.
