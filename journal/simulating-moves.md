# Simulating a seat that moves

*Superseded by [membership through consensus](membership.md#simulating-it). These rules, and the code
that simulated them, are gone.*

## The problem

While an acceptor's seat moves, the old holder may be alive, proven and in use by a keeper that has
not heard, and any machine may be restored with an old table. Two voters in one seat can give a
stale read or lose a write. The rules against that lived in `net`, which the simulator replaces, so
no seed had met them.

They are now in `config/relief.rs`, and both call them. With `--seating moving` there are three
spare machines, each machine has its own table, and a message travels only on a link that the rules
let open. The operator waits for nothing that safety is not said to rest on. The oracle holds a new
holder to all that its seat has ever voted for.

## What was wrong

The first three were found by reading, while deciding what to simulate. The last two were found
within 700 seeds. Four of the five need a seat to come *back*.

| hole | fix | mutant that puts it back |
|---|---|---|
| A machine that missed losing its seat is still proven. Given the seat again, it votes without what the other holder stored | `rebalance` waits until the newcomer does not run the shard | `reseat-a-ghost` |
| A newcomer with an old table does not know that it is one, and answers before all keepers have dropped the old holder | Links open only between equal epochs; before, only older callers were refused | `admit-later-tables` |
| "All but one of the others must know" is right for five of seven, not for every quorum | The count comes from the quorums | none |
| A keeper restored with a table in which it was leaving retired, skipped to one that seated it again, and never campaigned | It starts afresh | `stay-retired` |
| A link between two restored machines outlived the seat's absence, so that keeper never called, and the move never ended | Such a link is closed | `keep-links-to-a-returner` |

Equal epochs have a price. An acceptor that cannot store a new table is lost to the shard at its
next reconnection. And keepers only push tables, so if all of a shard's keepers have an older one
than the acceptors, it waits until `blindlog apply` is run with the current file.

## Plots, again

With tables delayed and restored at random, and a plot that parts two keepers who disagree about a
holder, `call-at-once` and `admit-later-tables` survived 6,000 seeds. Both rules are needed: each
wants one particular old table on one particular machine. With a plot that restores just that table,
they gave stale reads at seeds 84 and 59.

## Several shards

Shards share machines and nothing else. So every fourth seed runs two worlds in step: a crash,
pause, cut or lost disk in one strikes the same machine in the other, and one in fifty messages to
or from an acceptor is also delivered in the wrong shard. That found nothing in 50,000 seeds. An
independent check then ran 170,000, and five failed: a Prepare strayed, its Promise strayed back, and
the keeper believed another log's commit point. A real link is bound to one shard, so no message can
stray there, but a Promise now names its shard all the same. A lost disk that the
other shard's budget has no room for is only a crash there. Messages between keepers never stray, and
forwarding, branches and ranges over several shards are not simulated at all.

## What was reached

Seeds 0 to 40,000 ran clean, in 411 s on 10 threads of a crowded 32-core VM.

| path | seeds | times |
|---|--:|--:|
| an acceptor's seat changed hands | 98% | 134,071 |
| a machine got an old table back | 90% | 521,346 |
| a keeper's seat changed hands | 63% | 76,322 |
| two keepers with different holders were parted | 63% | 88,205 |
| a message went to the wrong shard | 25% | 3,550,340 |
| a fault struck both shards of a machine | 24% | 421,642 |
| a seat was due back at a machine that had missed losing it | 23% | 160,878 |
| a new holder was first called while the old one was still proven | 15% | 10,495 |

The operator's steps are the simulator's own, not the code of `rebalance`. A table is in force as
soon as it is stored, where a real node takes up to 250 ms more.
