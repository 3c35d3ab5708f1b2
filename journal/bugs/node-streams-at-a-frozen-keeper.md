# The Node example's streams hung at a frozen keeper (TP2, TP10)

**Who found it.** An independent check of the clients.

**How it showed.** One standby was paused. After 70 s, a sixth of the watches had been told nothing, and as many locks were lost. With one standby dead, a third of all `keepaliveOnce` failed.

**Cause.** Pings [ended the old stream](examples-at-a-frozen-keeper.md), and the library opened the next at a random keeper. The frozen one never finishes a handshake, so no ping is sent, and a stream has no deadline.

**Fix.** A stream that is still connecting after 5 s fails. A keeper that was found unreachable is passed over for a second, so the next stream goes elsewhere. A single renewal is tried like any other call.

**Test.** `TestEveryExampleCopesWithAnAwkwardKeeper`.
