# A write with a large answer failed, though it was applied (TB6)

**Who found it.** An independent check of the clients.

**How it showed.** A transaction read and deleted 600 records of 8 KB, and got RESOURCE_EXHAUSTED.

**Cause.** gRPC's libraries take answers of up to 4 MiB by default.

**Fix.** The examples lift that limit. Go's also sends the largest transaction.

**Test.** `TestEveryExampleCopesWithAnAwkwardKeeper`.
