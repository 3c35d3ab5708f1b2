# CL3: a revoked client went on learning which keys were written

**How it showed.** A client with a watch on each key was revoked. For each later write it was sent a cancellation, whose id named the key.
Rights that `apply` took away behaved the same.

**Who found it.** An independent search for bugs in 0acf3d4.

**Cause.** A watch's rights were checked only when it had something to send, and a connection ended only if its authority was distrusted.

**Fix.** Each watch ends when its keeper hears of a version that denies it. The first to end, for that reason or because a page was
refused, takes with it all of its call's watches that are denied, and they are reported in the order of their ids. A connection is reset
when its client is revoked or removed. One that was never admitted has 10 s, so that its calls are told `permission denied`.

**Tests.** `TestARevokedClientLearnsOfNoWrite`, `TestWatchesEndTogetherWithTheirRights`.

**Cost.** Every watch and connection wakes once for each change of the configuration or of a membership. A call that is under way
when its client is revoked gets a broken connection, and no answer.

## An independent attempt to break it

Reading found no order of a cancel, a denial and a task's end that loses a watch or panics. `TestARevokedClientLearnsOfNoWrite` passed again. No new recipe was run.

## What it did for CL4

A revoked client's connections now end, so its slow requests no longer hold room, and `TestSlowRequestsDoNotShutOutOtherClients` passes.
Until it was revoked they still did. That was [fixed later](slow-requests.md): `TestSlowRequestsShutOutNobodyBeforeARevocation` is the same test without the revocation.
