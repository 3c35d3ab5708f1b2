# K21: `declare-lost` was suggested, and taken, when the budget was known to be spent

**How it showed.** With two acceptors silent and a third named as a liar, `status` printed the command for the two. The keepers then
believed the liar's denial, which can drop an acknowledged write.

**Who found it.** An independent search for bugs in 0acf3d4.

**Cause.** Recovery weighs a declaration only against what it finds itself: forged signatures, empty disks, and damage in the slot at hand. Neither it nor the
command looked at the liars that earlier audits had named.

**Fix.** A keeper reports the voters that it knows to have lied, to be damaged or to have come back empty. If those and the names exceed the budget,
`status` says so in place of the command, the command refuses, and so does each keeper. Two declarations of one name each no longer add up beside a faulty acceptor.

**Tests.** `declare_lost::nothing_is_declared_beside_a_named_liar`; `no_declaration_is_suggested_once_the_budget_is_spent_elsewhere`.

**Cost.** With three acceptors lost or faulty, the way out is now `recover`, even where the faulty one would have told the truth about this slot.
A liar that no running keeper has caught is still believed: that is what the operator vouches for.

## An independent attempt to break it

- **Broke, by reading:** a declaration stayed in force when a liar was named after it, and the command went on repeating it. A keeper now drops a declaration
  that leaves no room for its named liars (`a_liar_that_is_named_later_voids_a_declaration_beyond_the_budget`, a unit test), and the command checks the budget before each repeat.
  A keeper that has not caught the liar itself keeps what it was told before the command stopped.
- `nothing_is_declared_beside_a_named_liar` fails against the build from before the fix.
- That test once found an acceptor's process gone during its setup, and the node's log went with the test's folder. **The cause is not known.** No acceptor ended in 163 starts of
  `dev` on overloaded cores, each with stops and continues, nor in 4,200 stops and continues of three acceptors. A CLI test that fails now prints the logs of the nodes that `dev` started.
  The test then passed 24 times of 24, with twelve clusters at a time on four cores.

## The command withdraws what it objects to

After the command had objected, the keeper that knew of the liar could stop, and another finished recovery under the declaration. Whenever the command
objects, it now withdraws any declaration at every keeper of the shard, and names those that it could not tell. That can only make recovery wait.
`TestADeclarationEndsAtEveryKeeperOnceALiarIsKnown` shows it. An independent reading found that a withdrawal also reaches a recovery
that is under way, and nothing wrong. The runbook's scenarios and the command's own tests still pass.

## A declaration no longer outlives its command

**How it showed.** The command timed out, or was killed. Then a keeper that knew of a liar came back, and went again. The others recovered under the declaration.

**Cause.** A declaration held until a leader served, and only the running command took what one keeper knew to the others.

**Fix.** A declaration is a lease of 3 s, which the command renews each time that it has checked the budget. It also withdraws it when it times out.
And each heartbeat names the liars that its keeper has caught. The others count those against the budget, also once that keeper is dead. They neither save nor
pass on what they are told, so an acceptor is cleared as before, without stopping all keepers at once.

**Tests.** `TestADeclarationEndsOnceALiarIsKnownAfterTheCommandHasEnded`, `TestADeclarationEndsWithACommandThatWasKilled` (the lease alone) and
`TestNothingIsDeclaredBesideALiarThatADeadKeeperHadCaught` (the heartbeat alone). All three fail without the fix. The simulated operator gives a lease of a day,
which is the worse case, and so the rule about later openings is still tested.

**Cost.** A heartbeat has a new field of four bytes. The command must run until the shard serves, also through a long rebuild.
A liar is still forgotten if the keeper that caught it loses its disk, or stays down while all the others restart.
