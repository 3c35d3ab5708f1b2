# The Python example needed its first keeper (TB9)

**Who found it.** An independent check of the clients.

**How it showed.** With that keeper down, grants, renewals and new watches failed.

**Cause.** Only the KV stub was replaced.

**Fix.** All stubs are. A watch goes to a keeper that has just answered. The library still ends an open watch with an error when its keeper fails.

**Test.** `TestEveryExampleCopesWithAnAwkwardKeeper`.
