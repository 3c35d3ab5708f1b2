# Moving a seat without two holders

*Superseded by [membership through consensus](membership.md). This design is gone, and with it the failures under "What is left".
Those cases are now `AKeeperIsLostInMidMoveAndThen` and `AnOlderCopyOfTheFileForksNothing`.*

## The problem

An acceptor's seat moves from A to B by an edit of `cluster.toml`, which reaches the nodes at
different times. A keeper with the old file counts A, and one with the new file counts B. Their
quorums {A, 1, 2, 4, 5} and {B, 4, 5, 6, 7} have two acceptors in common, and three are needed. For
reads it is worse: {A, 6, 7} confirms a leader that {B, 1, 2, 4, 5} has replaced.

## What made it simpler

An acceptor has one share number for all its shards. A move then never changes what a provider has
seen, so the secrecy rule needs no history of moves, and the protocol sees only a wiped disk. The
price is that acceptors are added in sevens.

Copying to B before the switch would keep two failures to spare all through a move. It needs a kind
of acceptor that holds shares and never votes, and was not built.

## First design: a vacant seat (e36c004)

`rebalance` published an edition in which the seat was empty, waited for every keeper to confirm it,
and then published one that named B. It was safe.

An independent check cut the power of all twenty machines, and of the command, between the two. A
cold start with a write in flight needs all seven acceptors, and one seat had nobody in it. Run
again, `rebalance` waited for a leader, which waited for the seat. Every disk was intact, and the
shard was down for good.

**The wrong guess** was that a vacant seat is like an acceptor that is down. One that is down comes
back with the power. This one needed an operator.

## The choice: the nodes fence it themselves (1c1aea9)

A votes until the edition that names B. B answers nobody until all three keepers have called it with
that edition, and so have dropped A. A keeper calls B only once enough of the other acceptors have
the edition too, and those turn away a keeper that comes back from a backup with the old one. The
same power cuts, 25 in a round, now pass.

## Spreading the file

Copying a file to 80 machines three times for each move was not an option, so `apply` pushes it, and
keepers pass it to whoever was away. The same check found three faults in that:

- Two administrators, each in reach of half the machines, both made edition 30. The keepers stayed
  split, and the next `apply` dropped one side's change, which could have been a revocation. A
  majority of keepers must now answer first, and each edition has a random id, so that a fork shows.
- `rebalance`, killed between saving its file and sending it, never sent it.
- The first fix for the fork looked once, for a second, and gave up on a healthy but busy cluster.

A node erases a shard's folder only on a table that is later than the one that brought the shard.
Otherwise restoring an old `cluster.toml` on every machine would erase all that had ever moved.

## When the acceptors know more than the keepers

A link opened only between equal tables, and only keepers pass editions on. In one round of the campaign, a cut healed just after
`rebalance` had failed to reach any keeper. All fourteen acceptors took its edition, and then it was killed. From then on they turned
every new link away. Since 77eea61 acceptors are offered an edition only if a keeper has taken it.

That was not the whole of it. An independent check cut one keeper and `rebalance` off from the other keepers, let that keeper pass an
edition to the acceptors, killed both, and reset the links. The shard stayed down, three times of three, with one node dead. Nothing was lost,
but P5 did not hold. These were weighed:

- **Waiting until most keepers have it.** A keeper that has the later table, and whose peers are dead, could then never open a link. That breaks P5 in the mirror image.
- **Waiting for some seconds only.** It would pass that test, and fail after a longer cut.
- **Fetching the file from an acceptor.** Its copy lacks the clients' rights, and it is not trusted.
- **The keepers' copy, signed and sealed, kept by acceptors.** It needs a new secret on every keeper, and a way to change that when one is revoked.
- **Asking less of the caller.** This was built.

**The wrong guess** was that the keeper had to learn the table. Acceptors refuse an old table for one reason: its keeper may count a former
holder. Of a move's three edits only the handover makes one. And `rebalance` hands over only once every keeper knows of the move, so a keeper
that has merely been cut off knows whom the handover removes. It need not be told, and so need not believe anyone.

So a caller now says whom its table lists, and an older one is admitted if all those still hold their seats. If one does not, and it is the one that the caller
knows to be leaving, it is admitted on condition that it lets that one go. It then stands where a keeper with the new table does before it may call the newcomer, which was
safe already. An acceptor that asks for this falsely costs the shard a seat that was about to be emptied.

Writes now resume 0.8 s after the kill, which is one election. A keeper lets go in 79% of the simulator's seeds with moving seats. If it only says so, seed 233
loses a committed vote. A keeper that is restored from before the move began is still turned away, until another keeper or `apply` reaches it.

### The first version gave stale reads (34d976a)

It sent no names. The listener reckoned the last handover from its epoch, since a move takes three edits, and `apply` was made to refuse fewer. 690,000 seeds
passed. But `apply` skips its checks if `edition` was raised by hand, which is the runbook's cure for a fork. An independent check ended one move and began the next in one such edit,
restored a keeper and the old holder, and got over 200 stale reads in each of three runs. The simulator's operator never makes that edit.

**A safety rule had come to rest on what an operator's tool refuses.** Names do not. They brought two cases of their own, both with a seat that goes away and comes back. The seeds
reach neither, so each has a test on real sockets.

The same check found that a keeper which had missed the *end* of a move could not call the newcomer. The acceptors refused its older edition, and it took that
to mean that they lacked its table. It now asks them.

The next check went through the same gap in `apply`, which is older than any of this. It put another acceptor in a seat by hand, with no move at all, raised `edition`, and got 252 stale reads.
Rules 2 and 3 hold only during a move, so they do rest on the tool. The gap was there for a file that is several real editions ahead of the keepers. Half of `edition_id` is now a
checksum of the tables, so such a file can be told from an edited one.

**At first only the tool looked at it (9014bf8), and a third check found three ways round:** editing a keeper's own file, editing while `rebalance` ran, and publishing with no keeper in reach, which
sealed whatever it was given. Now each node refuses a changed table without the seal, and only `rebalance`'s own steps are sealed. That commit also compared names between *equal* epochs, on a reviewer's
hint and with no failure to show for it. After a fork it stopped two shards, and the runbook's cure was refused. It is gone again.

**To mend such a fork, 174780c let `epoch` alone be raised by hand, and that lost data.** A fourth check restored the keepers' old file after a `rebalance`, raised its epochs, and applied it. A shard went back to its
emptied holders, and began again at revision 1. Now nothing of a table may be edited, and the tool looks at the seal even if a keeper has been started with the same edit. The seal stops mistakes, not an administrator who means it.

### What is left

**These fault tests still failed with this design.** From the handover until the move ends, the newcomer waits for all three keepers to call it, and again each time it restarts. While it waits the shard has six acceptors.
In these cases one keeper was cut off as it passed on a step of the move, and `rebalance` was killed.

| that keeper | and then | the shard |
|---|---|---|
| comes back intact | all power is cut, with a write on just two acceptors | serves |
| stays dead | one acceptor, or a second keeper, crashes | serves |
| stays dead, or comes back from a backup | the same power cut | **waits** |
| stays dead | two acceptors restart, while a write is on two others | **waits** |
| comes back from a backup | two acceptors crash | **waits** |

Once, the third row also happened under ordinary load, with no write held back on purpose. It waited until all nodes ran and `apply` had been run. Nothing was lost, and no answer was wrong. Each takes three failures in all, but in the last only two machines are down at once. Two changes would narrow it, and neither is built. A keeper that has let the
old holder go could also call the new one, so that a restored keeper would not leave the seat empty. And recovery could count a seat in transit as an emptied acceptor that has answered.

And if an interrupted `rebalance` is followed by another from an older copy of the file, the two can begin different moves in one shard, at one epoch. The shard serves, but each side refuses the other's
editions from then on, and no command mends that. The same holds if each copy is ahead in another shard. Raising `epoch` by hand used to, so **this is a loss**, accepted because that edit can erase a shard.
A safe cure would ask the acceptors for their epochs first.

The seal has two more gaps. Tables that an earlier build moved have none, so the tools now refuse such a cluster. And tables of epoch 0 need none: an edit that every keeper is restarted with gets sealed, though no acceptor takes it.
