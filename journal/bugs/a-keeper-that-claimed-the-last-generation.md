# A stolen keeper, or one provider, could use up a keeper's generations

**How it showed.** A keeper's status claimed generation 4,294,967,295. `replace` committed that number, and the keeper could never be replaced again.
In a pool, three machines of one provider could claim the same.

**Who found it.** Testers, by reading [two](a-successor-below-its-predecessor.md) earlier [fixes](a-wrong-clock-and-a-cancelled-keeper.md).

**Cause.** `replace` went beyond whatever the running keeper said of itself, and beyond the third highest answer of the acceptors, counted by machine.

**Fix.** It takes a generation beyond the file's only if the keeper's certificate bears it out, and counts acceptors by share number. If a name has no generation left, it says so.

**Tests.** `AStolenKeeperCannotUseUpItsGenerations` and `AProviderCannotUseUpAKeepersGenerations` fail without the fix.

**Cost.** One more call, if the running keeper is later than the file's. A keeper that is in other hands has the signing key, and can do [far worse](../../docs/threat-model.md) until it is shut out.
