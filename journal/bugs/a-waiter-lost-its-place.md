# With the examples, a waiter lost its place every 10 s (US8)

**Who found it.** An independent check of the manual's recipes.

**How it showed.** 6 to 8 of 8 locks went to a caller that came later.

**Cause.** Each try had a deadline, and one that ends leaves the queue.

**Fix.** Lock and Campaign have only their caller's. After a wait of five minutes, the next try takes a new id. In Java, cancelling now ends the running try.

**Test.** `TestEveryExampleCopesWithAnAwkwardKeeper`.
