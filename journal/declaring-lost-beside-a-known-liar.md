# K21: `declare-lost` was suggested, and taken, when the budget was known to be spent

**How it showed.** With two acceptors silent and a third named as a liar, `status` printed the command for the two. The keepers then
believed the liar's denial, which can drop an acknowledged write.

**Cause.** Recovery weighs a declaration only against what it finds itself: forged signatures, empty disks, and damage in the slot at hand. Neither it nor the
command looked at the liars that earlier audits had named.

**Fix.** A keeper reports the voters that it knows to have lied, to be damaged or to have come back empty. If those and the names exceed the budget,
`status` says so in place of the command, the command refuses, and so does each keeper. Two declarations of one name each no longer add up beside a faulty acceptor.

**Tests.** `declare_lost::nothing_is_declared_beside_a_named_liar`; `no_declaration_is_suggested_once_the_budget_is_spent_elsewhere`.

**Cost.** With three acceptors lost or faulty, the way out is now `recover`, even where the faulty one would have told the truth about this slot.
A liar that no running keeper has caught is still believed: that is what the operator vouches for.
