# Handing leadership over

## The problem

Killing a leader stops writes for about 0.9 s, and leaves those under way with an unknown outcome.
That is too much for planned work: a restart, spreading the leaders of shards, or moving one.

## The choice

The leader closes its intake, commits what is in flight, and tells a standby to campaign. That is an
ordinary campaign with a higher ballot, so a lost, late or mistaken handover cannot touch safety.
It takes five round trips to the acceptors: one to drain, three to be elected, one for the next write.

**Draining is not enough.** A keeper gives up on all that it sent to one leader as soon as it sees
the next. So a write still on its way to the old leader gets an unknown outcome, though nobody
executed it. The leader therefore waits, for 350 ms at most, until each keeper says that it has
heard every outcome. With that wait taken out, five of the six scripts in `sim/src/story/handovers.rs`
still passed; the one that delays a write by 200 ms did not.

**Tried and removed:** a leader that finds no fit successor at the last moment named itself. That
ended one term and began the next in a single poll, and at seed 4917 the simulator's oracle credited
the old term's last commit to the new ballot. The path saved time only in a rare case, so it went
and the oracle stayed as it was. The first choice is asked anyway, and else an election follows.

Handovers and retirements are now among the simulator's faults, with others aimed at the moment of
`TakeOver`. Of 20,000 seeds, 20% began a handover and 15% completed one.

## What the rolling restart found

`verify/rolling` requires an answer to every request. Its first run failed, and not in a handover.
A restarted keeper had fallen behind the trim point, took a client's write, started over, and
dropped the write with everything else. Two changes followed:

- Starting over keeps the waiting writes, which never depended on the store.
- A keeper opens its client port only once it has caught up, or after three seconds. Stock clients
  return as soon as a port opens, and are better off where they are.

**A wrong guess:** that a retiring keeper could wait until no request of its own was open. Under
load that is never, so it waits for those that came before it was relieved, and GOAWAY stops the rest.

`blindlog bench` is not a stock client: it does not send again a call that GOAWAY turned away. At
500 requests/s it reported 3 to 39 as not sent over three restarts, and once an unknown outcome. That
was probably such a call too, which it now tells apart. It could also have been an answer lost to a
reset, so a closing connection lingers for 100 ms. Three more runs showed none.

## The stall

`cd verify && go run ./rolling` restarts all ten nodes with WAN delays, under 300 clients that send
as fast as they are answered. It judges the slowest single write against 500 ms.

**On a quiet 8-core VM the slowest write of three runs took 169, 192 and 161 ms** (d3994e2, about
7,000 requests/s), and no request failed. The longest time with no write acknowledged was 95 ms.

Before that it missed in five of six runs. All were on a 32-core VM that other work had overloaded,
with a load average of 90 to 260. There, writes took as long when an acceptor restarted, which
involves no handover, so these figures say more about the machine than about the design.
No request failed in those either.

| commit | requests/s | slowest write, as a leader restarts | as a standby does | as an acceptor does | longest time with no write acknowledged |
|---|---|---|---|---|---|
| 16b65c6 | 2,100 | 486 ms | 611 | 430 | not measured |
| | 2,000 | 473 | 533 | 500 | |
| | 1,900 | 577 | 491 | 609 | |
| 88589bc | 1,700 | 823 | 604 | 834 | 314 ms |
| | 1,800 | 707 | 569 | 551 | 222 |
| | 3,500 | 393 | 247 | 324 | 68 |

One run with `-shards 4 -teams 10` also answered every request. Its slowest write took 1,076 ms, at
the first restart, and 265 ms after that. The simulator's scripts, with messages that take up to
10 ms and no lack of CPU, require every request to be answered within 250 ms.

## Waiting for a keeper that had left

With `-shards 4`, the slowest write around a keeper's restart was mostly 220 to 290 ms, but now and then far more, and once 502. Reads were not slow. Timing 75 handovers from the logs
found three that took 218 to 309 ms to drain, where nearly all took under 80. All three were made to even out the leaders, just as another keeper exited. The leader waited
for that keeper's last word until its beacon was too old. Keepers now leave the leaders as they are for two seconds after any keeper comes or goes.
