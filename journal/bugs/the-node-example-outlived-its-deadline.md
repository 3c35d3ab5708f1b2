# The Node example went on past its caller's deadline (TP1)

**Who found it.** Two independent checks of the clients.

**How it showed.** A put with a deadline of 2 s met an outage, and failed only after five minutes.

**Cause.** The caller's deadline replaced that of each try. Once it had passed, every try failed at once, and that counted as passing.

**Fix.** It ends all tries, and the pauses between them. Each try keeps its own 10 s.

**Test.** `TestEveryExampleCopesWithAnAwkwardKeeper`.
