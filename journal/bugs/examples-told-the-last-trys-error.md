# The Python examples said `no leader` of a write that was applied (TW4)

**Who found it.** An independent check of the clients.

**How it showed.** Puts with a timeout met an outage. 11 of 80 failed with `no leader`, which means that they had no effect, and were applied once it was over.

**Cause.** A first try had ended in doubt. When the time was up, the example raised the last try's error as it was. The one for asyncio did the same, and Node's could if a refusal came just at the deadline.

**Fix.** When their time is up, all three fail with a deadline's error and `the outcome is unknown`. The last try's error is its cause. Go's and Java's said so already.

**Test.** `TestEveryExampleCopesWithAnAwkwardKeeper`.
