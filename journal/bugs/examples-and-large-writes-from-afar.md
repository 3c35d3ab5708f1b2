# The examples never saved a large transaction from far away (TP6)

**Who found it.** An independent check of the clients.

**How it showed.** Over a round trip of 80 ms, a transaction of 24 MB takes 16 s to send. The Go example began it again and again.

**Cause.** All five ended each try after 10 s.

**Fix.** After a try that ran out of time, the next gets twice as long.

**Test.** `TestEveryExampleCopesWithAnAwkwardKeeper`.

**Cost.** Such a write first spends as long again on tries that are too short.
