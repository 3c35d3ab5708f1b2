# Sending a write again

**Problem.** When the leader was killed or frozen at the peak, 4 to 11% of a 10 s run's requests failed. Writes that had gone to it were of unknown outcome:
for a frozen leader, all of 350 ms. The next ones overflowed 128 MiB at their keeper, then the new leader's queue, and then the throttle took the backlog for overload.

## Who can tell whether a write was applied

| option | verdict |
|---|---|
| A table of clients' last requests in the state machine, as in Raft's sessions | A row for each write to deal, index and clean, since a keeper has thousands under way and they finish in any order. |
| The leader tells each keeper what it has executed, before the commit | No bytes in the log. But one lost message leaves every write in doubt, and messages are lost when leaders die. |
| **Each batch names the commands that it executed** | Chosen, and the only one built. A keeper reads every batch anyway. |

A receipt holds the reply if that is at most 64 bytes, so puts and ordinary transactions get their true answer. It costs a put 11 bytes, 0.13% of a record of 8 KB.
Coding each reply against the last would make that 4, but then a header's length would let a client and a provider together test guesses at another's reply.

**The rule needs no ballot or clock.** A term's slots are consecutive, and each names the dealing before it. So the first committed slot that follows a term's, and is
not its own, proves that the term will commit nothing more. A keeper that has read every slot since it sent a write, and found no receipt, sends it again.

Three things could break that, and each has a [removed safeguard](../docs/safeguards.md) that the simulator catches within a few hundred seeds:

- A keeper that starts over skips slots. It gives up on all that it had sent.
- A receipt without a reply still forbids sending again.
- A frozen leader wakes, and refuses or returns a write that its successor now has. So outcomes name their term.

**Our mistakes.** Receipts were first filed by the keeper's place. A script in which two keepers disagree about places failed for another reason, and showed us that a
keeper could then miss its own. They are now filed by a number that it draws at its start. And a broken link used to end its writes after 700 ms, which is just before an
election ends. That now holds only while their term is still heard to serve.

## The backlog

While writes cannot be sent, a keeper holds four times as many, and then sends them in a window of a quarter of what the leader holds. In steady state nothing has changed.
The throttle overlooks slow answers for 5 s after half a second with none at all.

The stock Go client, the `larkspur` delays, and all folders in memory, on a 32-core VM with other work on it. Writes of 8 KB, one run each.

| | failed at the other keepers | longest gap |
|---|--:|--:|
| before, 30,000/s over three keepers for 10 s, killed (the machine was overloaded) | 13,688 of 200,000 | 953 ms |
| receipts, the same load, killed; frozen | 0; 0 | 791; 778 ms |
| receipts, 40,000/s on 200 connections to the standbys for 7 s, killed | 13,749 of 280,000, all refused | 818 ms |
| and the throttle's patience | 0 | 815 ms |

In the last run the backlog was gone 2.5 s after the kill.

## What still fails

- **Calls at the dead keeper.** About 800 were under way at the kill, with 10,000 a second there. With a client that spreads its calls over all three,
  `scripts/measure --wan --client stock --keepers-in-memory --rates 40000 --fault kill-leader@8 -- --mix=overwrite=1 --records=20000 --duration=10s` failed 0.33% in all.
- **A client that goes on calling a frozen keeper.** The stock client does, until its own keepalive ends the connection. The same command with `freeze-leader` sets none: a third of
  its calls went there, used up the 20,000 that it allows itself, and half of the run failed. No keeper can help that.
- **A write that was committing, and returns more than 64 bytes.** It was applied, and its client is told that the outcome is unknown.
- **A backlog with no spare capacity to drain it.** When other work took the cores or the disk, 4% and 12% were refused, as overload.
- **Writes that a keeper forwards for a shard that it does not hold,** if the keeper that it chose dies. Those have no receipt of their own.
