# The fifth holder

## The problem

While the other site's standby is dead or slow, a slot is [secured](stranded-slot.md) only by five acceptors' shares, and the word of that takes a second round.
With round trips of 0, 2, 10, 10, 20, 20 and 35 ms, the fifth answer comes at 20 ms and the fifth vote at 40. A healthy write has a floor of 22.

## The rule

At the fourth answer, 10 ms in, the leader tells each of the other acceptors that the slot is secured. That acceptor takes the word only if it has its own share, and then five do.
So acceptors reach the states that they reached before, and recovery is unchanged. The two at 20 ms vote at 30. The near ones are told at the fifth answer, and also vote by 30.

| option | why not |
|---|---|
| Three others suffice, or the word is stored without a share | A later leader can find a secured slot with two shares, and waits. The scripts `fifth_holder_needs_*` show the cases. |
| Heartbeats, releases and backfills carry only the common watermarks | This was the plan. But an acceptor keeps one set of watermarks. A later common set commits more and secures less than its own, so neither covers the other. Under load it would take no release, and a heartbeat that overtook an Accept would void that Accept's word. |
| No flag: the acceptor infers the condition from the Accept's range | A full disk sheds the shares before the rules see the request, and a lagging acceptor must still take trim points. |
| **Every request carries its receiver's watermarks, with a flag** | Chosen. A session's watermarks are in one order again. It costs a second signature for a batch, and only while the copy is late. |

The flag is a spare bit of `secured`, so all other watermarks keep their bytes. Leaders set it from protocol 14 on.

A new session starts from the common watermarks, and an Accept of the old one may still arrive. So the acceptor also ignores any watermarks of its term that do not cover its own.
Without that, a trim point or a release could put a lower `secured` into the hard state, and a restart would take back a vote.

Two things beside the rule would have spoiled its gain:

- [Gathering](the-cost-of-a-slot.md) held shares back from the acceptors at 10 ms, since no commit waited for them. Now one does, so they get no slack while slots leave unsecured.
- Only one announcement was under way at a time, so the last write of a burst still took both rounds in full: 48.6 ms in the simulator. The word for the last share now leaves at once, and the longest write takes under 45.

## What it gains

`scripts/degraded` at 1,500 writes of 8 KiB a second. One run each, with all ten nodes on four cores of a crowded machine, so only the differences mean much. The times are the median and the 99th percentile, in ms.

| dead | before | after |
|---|--:|--:|
| Nobody | 34.5, 54 | 34.4, 52 |
| `keeper-b1` | 53.2, 68 | 44.6, 61 |
| `keeper-b1` and `acceptor-2` | 56.2, 77 | 52.2, 66 |

With `keeper-b1` dead the median rises by 10 ms, where it rose by 19. With all of site-b dead the fourth answer also takes 20 ms, so the floor stays at 40. It was not measured at the peak.

## How it was checked

- **The model** has a new step, `--unanswered`: a share leaves, and its answer is lost or a full disk turns it away. Without it every share is acknowledged at once, and nobody is ever a fifth holder.
  Seven acceptors with two liars, one term without a standby and two such steps give 5,127 states. From each, a successor is tried, and no property breaks. If the acceptor ignores the flag, the search finds a stall.
- **The simulator** checks each fifth holder's share and the four others'. About nine seeds in ten reach one. Only 2,500 seeds ran on the final rule: 1,000 plain, 1,000 with liars, and 500 with liars and moves. All passed, as did 3,000 on an earlier form. Another 16,000 passed later, on f7337536: 5,500 plain, 5,500 with liars, and 5,000 with liars and moves. The aim was 200,000, and the machine was too busy.
- **Mutants:** all nine in `fifth-holder.toml` were seen caught. `fifth-before-the-upgrade` is left to the seeds, and seed 26 catches it.

## Copies that always race

A leader in site-b has two standbys in the other zone, and sends an entry to the second only once the first lags by 10 ms. Sending every entry to both was built, and [taken back](attempts/copies-that-always-race.patch).

- It gains at most 10 ms, for the writes that are under way when a standby first lags. After that the copies race anyway, until the standby has been prompt for 3.5 s. `story::latency` checks both.
- Every entry that is not spread crosses between the sites twice.
- It broke `a_standby_on_a_link_far_slower_than_the_load_does_not_start_over`. The likely cause, which was not traced: a racing standby follows the leader, and when its link turns slow it moves to the relay, so both fill that link with whole entries.
  Racing only standbys that had lately been prompt did not cure it. The backup itself may have the same weakness today.

It is worth another try once an Append carries only headers, or a follower changes its feeder without being sent anything twice.
