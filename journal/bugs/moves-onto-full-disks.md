# A move took the room of the shards that were there (RC3, RC4)

**How it showed.** Draining a keeper onto disks without room ended the three other keepers, at every start (RC3). A shard that moved onto an acceptor
filled it until it turned away the shares of its own shards, and two crashes then stopped those (RC4).

**Who found it.** An independent search for bugs in 0acf3d4.

**Cause.** A newcomer wrote on through the reserve, like a member.

**Fix.** A learner stops a quarter of a reserve or more before the disk would be low. An acceptor knows from its opening that it is one. A keeper is one
while the membership marks it as the newcomer, and it is behind. A member that was wiped still catches up.

**Tests.** `TestAMoveDoesNotFillTheKeepersDisks` and `TestAMoveDoesNotFillTheAcceptorsDisks`.

**Cost.** Such a move waits until there is room or it is cancelled. `TestACancelledMoveGivesItsSpaceBack` was added later, for both roles, and needed no fix.

At first no keeper was marked, and one counted as a learner only while all the others kept up. So those that replaced a dead keeper wrote on to the last eighth of the reserve,
and every shard on their machines refused puts. `TestMovesOffADeadKeeperWaitForRoom` showed that, and passes now. The price is that such a shard stays a keeper short until there is room.

## A plan that cannot fit is refused

`rebalance` used to begin moving shards of 60 MB onto disks with 32 MiB free, and to say when it expected to be done. Now every node reports how much a newcomer could take, even if it has no shard yet.
`rebalance` and `apply` compare that with the live bytes of what is to arrive, and give credit for what is to leave (`admin/room.rs`). They name each machine that is short, and by how much.

Only a machine that gains a shard is judged, so a revocation or a cancellation is never refused. An acceptor could lie about its room, so `--ignore-room` skips the check.
A move that runs out of room all the same shows in `status`, in the shard's line and in the node's.

`TestARebalanceThatCannotFitIsRefused` failed before, and passes now.
