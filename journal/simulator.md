# What makes the simulator find things

## The problem

A million clean seeds mean little unless a bug would have shown. To lose a write takes a bug and
then a run of bad luck, and a seed lasts some 17 ms. We measured the simulator by
[mutants](../docs/safeguards.md): how many seeds pass before a removed safeguard is noticed.

## Checks that fail at the bug, not at the loss

The oracle follows what each ballot proposed and who voted for it. So it objects when an acceptor
drops a vote that a commit rested on, or a replaced leader admits one, whether or not a client
would ever have noticed. About half of the mutants fall within ten seeds.

Linearizability needs no search. A wrapper around the record store has each execution sign one
row, so every answer and every snapshot names a point in a tree of executions, and those points
must lie on one path. The price: every simulated command writes something.

## Random faults were not enough

The first version drew faults independently, at random times and at delicate moments (a promise, a
first accept, an admission). Six mutants that are plainly unsafe survived 8,000 seeds of that, two
of them real bugs that review had just found. Each needs two leaders alive at once, with the
acceptors divided between them in just the right way. So we added two plots (cd71ca7). In one, a
leader's last slots reach about three acceptors before it is replaced. In the other, acceptors
move between the camps of two leaders, and are rolled back each time they rejoin the older one.

| mutant | independent faults | with plots, first failing seed |
|---|---|---|
| `cold-start-undiscounted` | survived 8,000 | 8 |
| `read-with-the-unproven` | survived 8,000 | 76 |
| `confirm-over-time` | survived 8,000 | 399 |
| `ignore-predecessor` | survived 8,000 | 630 |
| `one-round-of-promises` | survived 8,000 | 1,371 |
| `commit-on-hearsay` | survived 8,000 | 8,726 |

The same commit let half of the seeds use only a few kinds of fault, so the gain is not the plots'
alone. A seventh survivor was a bad mutant: our first `truncate-after-prefix` spared the matched
prefix, and so dropped only slots that recovery had already found free.

## Two things that the real code would never do at this size

- Senders close a message at 4 MB, so a whole simulated log would travel in one, and no catch-up
  would ever be cut short. The network therefore splits Accepts, feeds and fetches at random.
- Elections take a whole timeout of heartbeats, which is most of the cost of a run. Making the
  acceptors' clocks jump brings one on at once, and is itself a fault that must be harmless.

## The budget is measured, not assumed

An acceptor counts as lossy from the moment its disk is harmed until it is proven again *and* its
files read back whole. Rot in one copy of the ledger counts until the next start, because a torn
write to the other copy would lose both. A forger counts for ever.

Our first count was too generous once. While a segment is being purged its shares are on disk
twice, so rot in the new copy reads back whole until the old one is deleted. One seed then failed
with "a sound disk lost a share", although the acceptor had done nothing wrong, and the failure was
nearly credited to the mutant under test. An acceptor whose disk rots during a purge now stays lossy
until that purge is over. (At first any harm did, which excused wiped disks for longer than need be.)
