# The Go example gave up new leases at a frozen keeper (TP3)

**Who found it.** An independent check of the clients.

**How it showed.** One standby was paused. A third of the new sessions ended within seconds, though their TTL was 600 s.

**Cause.** Without a `DialTimeout`, the library allows a lease's first renewal 5 s. The example [leaves a frozen keeper](examples-at-a-frozen-keeper.md) only after as long.

**Fix.** It allows 20 s, which is time for every keeper.

**Test.** `TestEveryExampleCopesWithAnAwkwardKeeper`.

**Cost.** A session whose first renewal is never answered is known to be over after 21 s, even if its TTL is shorter. A longer outage at that moment still ends it.
