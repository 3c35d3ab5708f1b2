# Admitting acceptors when nobody is proven

## The problem

Every start of an acceptor is a new incarnation that may have an old disk. Before its votes count,
the leader must know that no later leader had its promise. Three proven acceptors can vouch for
that. After a power cut, none is proven.

## Options

1. **Two rules.** Three proven acceptors confirm a newcomer; a leader with fewer starts phase 1
   again at a new ballot, and the second round of that confirms those who answer it.
2. **One rule with a discount.** A round confirms the ballot if the answers, less as many of the
   unproven as the budget says may have forgotten, still number three. Three proven do it; so do
   any five.

We built the second. It is the same discount that recovery applies to shares, and it has two
advantages, both found by argument and not by measurement:

- A leader that outlives its acceptors keeps its slots in flight. Under the first rule it drops
  them, and may then wait for a sixth acceptor to decide a slot that it held a moment ago.
- It is right for any quorums. "Phase 1 confirms" silently assumes that two prepare quorums
  overlap in more than the lost disks, which is false for, say, q1 = 3 and q2 = 7.

**A wrong guess:** that an answer stays good. As first built, the rule added up answers from
different moments, and the budget holds only for one. Disks rolled back two at a time, in turn,
could confirm a deposed leader. Now only incarnations that promised before a round and answered
after it are counted together, in admission and in recovery alike.
[Review found this](bugs-the-review-found.md), and [the model check](model-check.md) reproduces it.

Reads are stricter than they need be: only proven acceptors confirm them.

## A deadlock we nearly built

Votes count only after catch-up, and the first plan was to commit each recovered slot again before
dropping it from memory. After a cold start with empty keepers, nobody can vote until the end of
the log, and the end cannot be reached without dropping 2 TB. So acceptors store the commit point
they last heard beside each share. Slots below it are applied as soon as they are rebuilt; only
the tail above it, at most a window or two, is held and voted on again.

## Beyond the budget

With three disks wiped, the formula alone would call a committed slot free: two holders plus
two presumed losses is less than five. But three *empty* disks are not a suspicion, they are proof.
So they count in full, and the log waits.

**A wrong guess:** that counting every empty disk so would cost nothing within the budget. An
acceptor that has never been sent a share is empty too. One of those and two wiped ones
[stopped a cluster for good](bugs-the-simulator-found.md), in about 35 of 12,000 seeds. Now the
others remember who has held a committed slot, and only such an acceptor's empty disk is proof.

We had also overlooked that a share reported as damaged is proof of the same kind. It now
[counts in full as well](bugs-the-review-found.md).

Three disks silently rolled back to the same old state cannot be told from a clean restart by
anyone. A surviving keeper's commit point is the only defence there, and recovery never ends below
one that it has heard of.
