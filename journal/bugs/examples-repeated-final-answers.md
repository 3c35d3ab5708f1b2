# The examples repeated an election's final answers (AP12 = US4)

**Who found it.** An independent check of the clients.

**How it showed.** `election: no leader` and `not leader` came after five minutes, as an unknown outcome.

**Cause.** They have the code UNKNOWN, as do some broken connections.

**Fix.** UNKNOWN is final if its text is one of etcd's answers.

**Test.** `TestEveryExampleCopesWithAnAwkwardKeeper`.
