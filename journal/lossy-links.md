# Lossy links

Three misses were left [by the earlier work](after-a-partition.md) on separate machines. All figures are from the same kind of ten VMs,
with [`verify/machines`](faults-on-machines.md#links) at 4,500 requests a second. They use BBR and packets of up to 60 KB.

## Clients that waited long after a cap: BBR remembered it

We ran `ss -ti` on all keepers every 0.4 s. In both slow runs, one stream between the capped keeper and the leader had megabytes unsent, no loss, a round
trip of a few milliseconds, and a BBR bandwidth that did not move: 19.8 Mbit/s for 2.3 s in one, and **1.457 Mbit/s for over 7 s** in the other. The first
carried forwarded writes, and the second the answers to forwarded reads. That fits BBR's detection of policers, which after heavy loss keeps to the rate that
got through for 48 round trips. With large packets at a low rate, each takes a third of a second. And a link's stripes all wait for its slowest stream.

| we considered | why not |
|---|---|
| Dial again when our own congestion ends | It loses the writes on those links, and only the capped keeper knows of it, though either end may be stuck. |
| Give up a link whose queue is old | A large entry on a slow link would never get across. |
| **Restart BBR on the socket** | Chosen. Nothing is lost, and each end decides for itself. |

`net/loss.rs` reads `TCP_INFO` four times a second. Once a stream that lost over a tenth sends without loss and has a backlog, it switches to Reno and back.
Behind a real policer that costs a burst of loss more often. Other algorithms are left alone. The unit tests cover only the rule; the effect needs a real cap.

| a cap of 50 Mbit/s on the leader | seconds until the latency was as usual |
|---|---|
| before | 1.5, 2.0, and from **2.5 to 5.5** four times |
| with the restart | 1.5, 2.0, 2.0, 2.0, **2.5** |
| and no retest while catching up | 2.0, 2.0 |
| and stalled clients moved after 250 ms of calm, not 500 | 1.5 five times, 2.0 four times |

There is little to spare. The clients' stalled connections are reset after about a second, and the calls that they had queued take the rest.
The retest had gone by the rate of catching up, and sent 230 MB/s just then.

## A leader that loses packets

At 10% loss the median write doubled and the p99 grew tenfold, yet pings averaged under 100 ms. A lower limit for pings would take a busy CPU for a bad link, and
no standby could be tested for that. TCP's own counts tell the two apart, and the same samples give them. They feed the existing test, since an overloaded link loses
packets too, and an idle standby's does not. As with delay, three acceptors must show it, leaving out those that lose the standby's packets as well.

## A call for a test that never arrives

In one run the heartbeats stalled from the first instant, the call reached one standby after 1.5 s, and the replacement took 3.0 s. Silence alone proves
nothing (d2a2178), but standbys already ask the acceptors twenty times a second when they last heard the leader. If three still hear it and three tell of
gaps, the standby fills in the heartbeat that it is missing (`health/witnesses.rs`), and all else goes as if it had come. The leader and the standby used to have
a copy of the rule each; they now share `health/comparison.rs`.

We thought of leaving the verdict to standbys alone, since with a cap their own verdict nearly always comes first. But with loss the leader's transfer usually arrives, and then no write fails.

## What we got wrong

**Equal links passed the test.** With all three keepers capped at 200 Mbit/s, loss left the leader about half of that, so a test at twice its rate just fitted. Five
campaigns followed in 20 s. A leader that is losing packets now asks for three times as much. The lead then stayed at 200 Mbit/s (twice) and at 300. The price: to
replace a lossy leader, a standby must carry about six times what that gets through, or 1 Gbit/s.

## What is left

*The slow return of the usual latency was taken up again in [the-backlog-of-a-cut](bugs/the-backlog-of-a-cut.md) and [clients-held-to-an-old-cap](bugs/clients-held-to-an-old-cap.md).*

- **With all three at 120 Mbit/s there was one ordinary election** in 20 s. Five acceptors had not heard the leader for 700 ms.
- **After a cap on all three, the latency took 2.5 to 6 s** in three runs of seven, and 6 s in the one run before these changes. In the worst, the catch-up throttle (which now ends at once; not measured again)
  had come on during the cap. It held writes to half of the capped rate until its span ended, 3.5 s after every node had caught up, and half of all requests were refused meanwhile.
- **One partition of two took over 12 s** to wear off. The new leader's VM was slow: the median was 80 to 230 ms while the others caught up, and 50 to 60 after that, against 31.
  Nothing failed after 1.2 s.
- Only what the leader sends is counted. A link that loses packets only on their way to it is judged by its pings.
- A lossy leader that still gets 16 MiB/s to each acceptor stays.
