# The Python examples dropped their caller's metadata (TB3)

**Who found it.** An independent check of the clients.

**How it showed.** A Compact for shard 1 discarded shard 0's history, and the trail lacked the user.

**Cause.** They sent the id in place of the caller's fields.

**Fix.** They add it to them.

**Test.** `TestEveryExampleCopesWithAnAwkwardKeeper`.
