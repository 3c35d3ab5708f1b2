# PC5: a keeper went on answering clients at the rate of a cap that was over

**Who found it.** The independent check of the promises saw the delay. The author of this fix found the cause.

**How it showed.** After a cap on all three keepers was lifted, the usual latency [took up to 2.5 s](the-backlog-of-a-cut.md#what-is-left) to return. The calls of one connection were often seconds later than the rest.

**The cause.** We ran `ss -ti` at each keeper twice a second, in the `heal` scenario with `ssms`. In three trials of four, one of the leader's client sockets had 200 to 300 KB unsent, no loss,
and a BBR bandwidth that stood at 5 or 6 Mbit/s for 1.5 to 2 s or more. BBR had [taken the cap for a policer](../lossy-links.md#clients-that-waited-long-after-a-cap-bbr-remembered-it).
Links between nodes restart BBR after such a loss, and clients' connections did not. The connection was not reset either, and rightly: it was taking its responses.

**The fix.** A client's connection has the same `LossMonitor`. It is sampled with each ping, and four times a second while a ping is out. That needs no further descriptor, and no timer for an idle connection.

| on four cores of a crowded machine | seconds until the usual latency |
|---|---|
| before | 0.5, 1.0 four times, 2.0 twice, **2.5** twice |
| after | 0.5, 1.0 five times, 1.5 four times, 2.0 |
| with the other fixes of that day | 1.0 twice, 1.5 twice, 2.0, and [**3.0**](the-backlog-of-a-cut.md#what-is-left) |

In the six trials in which we looked again, no client's socket had such a backlog after 1.5 s.

**Tests.** `loss_is_sampled_while_a_ping_waits_behind_responses` fails without the sampling. The effect needs a real cap, as in `TestLatencyIsAsUsualSoonAfterHealing`.

**What it cost.** One system call for each ping. A client behind a real policer that drops over a tenth may meet a burst of loss more often. The `slow-clients` scenario still passes.

**Also seen, once.** A second after a cap was lifted, a standby failed one read as unavailable, because it lacked a value. That was not followed up.
