# The Node example passed over every keeper at once (TS2, TS3)

**Who found it.** An independent check of [the fix for frozen keepers](node-streams-at-a-frozen-keeper.md), which caused it.

**How it showed.** With one endpoint, each denied watch held up all calls for a second. With all keepers out of reach, calls outlasted their deadlines by seconds.

**Cause.** A keeper that had just failed was passed over even if no other was left. Such a call never reached gRPC, where its deadline is learned.

**Fix.** None is passed over while all have just failed.

**Test.** `TestEveryExampleCopesWithAnAwkwardKeeper`.
