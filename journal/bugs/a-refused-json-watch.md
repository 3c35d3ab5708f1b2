# A JSON watch that was refused at once was told `request timed out` (UD2)

**Who found it.** An independent check of the clients.

**How it showed.** About a third of the JSON watches that named a missing shard, or came with a revoked certificate, got 503 in place of their refusal. 0.2.0 does so too.

**Cause.** The gateway sends a call's head, and then its body. Another thread could refuse the call and close it between the two. The failure to send the body was taken for an unknown outcome, though the response had come.

**Fix.** The gateway always reads the response. If the call was closed without one, the outcome is still unknown.

**Test.** `TestAJSONWatchThatIsRefusedAtOnceIsToldWhy`.

**Cost.** None.
