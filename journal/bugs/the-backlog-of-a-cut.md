# PC5: the backlog of a cut delayed new requests for seconds

**Who found it.** An independent search for bugs in 0acf3d4.

## How it showed

An independent check of the promises cut site-a off for 15 s, and capped keepers at 50 Mbit/s. The usual latency took 3 to 8 s to return, where 2 s are promised.

All figures are from `./promise-check -only heal`: real TCP, 1,500 requests a second, and all ten nodes, the clients and the router on three cores of a crowded machine.
The load alone takes two thirds of those cores.

## Where the time went

We printed each keeper's latency for every quarter of a second, and the idle time of the cores.

| suspect | what we saw |
|---|---|
| TCP's backoff, or redialling | No. The leader's own writes met the returning load within 0.25 s. |
| The catch-up throttle | No. It had ended before each heal that we looked at. |
| **The backlog** | Yes. Each keeper that was cut off held the last 5 s of its requests, and sent them all. The cores were full for 3 s, and new requests stood behind the old. |

After a cap, the queues had been those of [SL3](overload-on-slow-links.md), and its fix had already removed most of the delay.

## The fix

Once a keeper has gone unserved for half of `request_timeout`, only its newest 128 reads, and 128 writes of 4 MiB in all, may wait. Older ones get `no leader`.
If it hears no acceptor either, it is cut off and no election will help, so that begins after an eighth. The backlog of a failover is still kept whole.

`TestOnlyAFewRequestsWaitOutALongCut` failed without it.

| seconds until the usual latency | before | after |
|---|---|---|
| site-a cut off for 15 s | 3.5, 3.5 | 1.0, 0.5, 0.5, and 3.0 when the cores had no idle time |
| for 2.7 s | | 0.5 |
| for 1 s | | 1.5 |

## The cost

A busy keeper that is cut off begins to refuse after about a second, and after 2.5 s in other outages. Those requests used to wait for 5 s, and succeeded if the outage ended by then.

## What is left

- **After a cap on all three keepers** it took 1.0 s with `shamir`, but 2.5, 2.0 and 2.5 s with `ssms`. Before the fix for SL3 it was up to 8 s.
  In the first, writes were already 2 s old when the cap was lifted, and working them off took as long. We did not find which queue held them.
  In the third, a third of one keeper's calls, which is one connection's, got no answer in 10 s if they were sent within 2.5 s. That keeper led.
  We suspected a stalled connection that was never reset. It was [TCP's memory of the cap](clients-held-to-an-old-cap.md), and since that fix 16 trials of 17 took 0.5 to 2.0 s.
  The other took 3.0 s, beside a compiler. All connections were slow alike, which suggests a lack of CPU, but we did not measure that.
- **Without idle cores,** standbys that catch up slow the clients for as long as that takes. That is still open, so the test keeps its mark.

## A trace after a cap on all keepers

On four crowded cores, with `shamir`, six trials took 1.5 to 3.5 s, and three of them over 2. We traced the keepers' queues in two that took 2.5 s.

- In both, the leader's fifth acceptor stayed 0.5 s away or more for half a second after the cap. Hardly anything committed, so a second of writes queued at the standbys.
- In one it then stayed 200 ms away for two more seconds, while three links grew from one stream to four or six. No probe was padded.
- In the other, a trial of the link was running. Its rate follows the leader's, so as the backlog drained a standby padded at up to 190 MB/s, on cores that were already full.

We then ended a trial of the link once the leader's load had doubled. One trial took 2.0 s, which is the limit. That cannot help the first case, and could delay the replacement of a leader whose load is rising, so it was taken back.
