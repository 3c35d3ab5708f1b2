# An independent check of P7 and of keepers' copies

Someone who wrote none of it listed the promises, read the protocol and the keeper as an attacker,
and tried what the existing tests did not. Two promises were broken.

## Losing site-a stopped the log

Service is promised without any site. Site-a has two keepers and an acceptor, and the leader chose its
backup by round trip and seat, so both copies of a batch were in site-a. With the site gone, a slot that
two acceptors hold may have had five votes: those two, the dead one, and two doubted denials. The log
waited for `declare-lost`. Before denials were doubted it went on, so this was a regression. The
campaign's `zones` rounds missed it, because on one machine a share reaches everyone at once.

`TestTheLeadersSiteIsLostOverAStrandedSlot` saved nothing for 90 s, in both sharing modes. Now a standby
in another zone is preferred, and is not passed over for being slower than the leader's neighbour.

| option | |
|---|---|
| A backup in another zone (chosen) | Adds the round trip between the sites to a write, less the leader's own sync. |
| Narrow the promise | No: a site is the likeliest thing to lose. |
| As chosen, but one distant acceptor gets its share at once | One holder leaves a slot decidable, so this could hide the cost. It needs to know whose vote is the fifth. Not built. |

**It costs 1.6 ms a write, and with that the limit of 2 ms over 391c1fb is missed.** These are medians of
`blindlog bench --rate 3000 --duration 12s` against `blindlog dev --wan larkspur`, on a quiet 32-core VM, in
three alternating runs for each row. The first row's VM was the noisier.

| against | its write, ms | with this fix, ms |
|---|---|---|
| 391c1fb | 25.0 (24.9 to 25.9) | 28.0 (27.2 to 30.1) |
| 24ab6c7, just before the fix | 25.6 (25.1 to 25.8) | 27.2 (27.1 to 27.4) |

The neighbour still takes over while the other site's standby is down, catching up, or was 50 ms late in
the last 3.5 s. Losing site-a just then may need `declare-lost`, and so may any loss of it if the sites are
more than 50 ms apart. A keeper learns who its neighbours are when it starts a shard.
*Since fixed by [the `secured` watermark](stranded-slot.md): losing site-a needs no `declare-lost`.*

## A declaration outlived its outage, and dropped an acknowledged write

A keeper forgot `declare-lost` when it heard a serving leader. One that was cut off from the other
keepers never did. In `a_declaration_does_not_outlive_its_outage` the two declared acceptors come back
whole. Later they are down while two others lie, which is within the budget. The keeper took the liars'
word, and dropped a committed slot.

An expiry would let a clock decide safety. Instead the keeper notes the highest ballot that it had seen
when it was told, and the declaration is void once recovery finds an opening at least as high. Any term
that committed something has such an opening in every prepare quorum, so liars cannot hide it.

## What held

On real processes under recorded load, each with the history and the watches checked
(`verify/scenarios/suffix_test.go`):

- All keepers rolled back to disks that end in slots which later lost.
- Four terms in a row that each leave slots on another pair of acceptors, with another two down each time.
- Two liars among the only three holders of a slot, across a kill of all ten, with four plots.

By reading: a forger may take a place in the budget. It is counted only while it has not answered, an
intact honest acceptor cannot be made to send a bad signature, and with more than two named nobody is counted.

## The changed tests

- **The simulator's operator** was too willing. One lost keeper's disk, or a standby that started over,
  excused any stall for the rest of the term. Now it does so only until a later slot commits. The operator
  then comes in 0.4% of 4,000 seeds, and 0.8% with liars. With it kept away until all keepers are lost,
  the first seeds to stall (560, and 508 with liars) had both had two keepers wiped. It still declares the
  acceptors that it knows to be lost, and not those that `status` names; only the command's own test does that.
- **The failover's stage** may run `declare-lost`. It has four machines out of reach, which no promise
  covers, and the failovers that are judged get no help.
- The 40 MiB backlog, the deadlines of `rebalance` and the 300 roots are back. The rows of
  `verify/PROMISES.md` about moves have their full strength again, and say that they fail.
- Without the second round, the model now shows a slot that recovery misses, where it showed one
  committed twice. Both fail the search.

## Not covered

- By reading only: a challenge is skipped for a slot reported as damaged, and challenges come at fixed
  intervals. A provider that discards data could report damage just then, and never be named.
- `status` prints the `declare-lost` line even if it has named another acceptor as a liar, although the
  command vouches that there is none.
- Separate machines, real power cuts, liars' pings and floods beyond the existing plots, and any limit on
  time: the machine was overloaded.
