# The Java example lost short leases at a frozen keeper

**Who found it.** An independent check of the clients, as a lead.

**How it showed.** A keeper was paused. Locks with leases of 15 s were lost, though the cluster served.

**Cause.** Only pings ended the call that renewed them, and those take up to 15 s.

**Fix.** A renewal that is unanswered for 2.5 s ends its call, and jetcd makes another at the next keeper. That is in time for a lease's first renewal too.

**Test.** `TestEveryExampleCopesWithAnAwkwardKeeper`.

**Cost.** The lease's observer is told of that error, and renewals that all take longer are never answered.
