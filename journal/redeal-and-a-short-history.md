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
