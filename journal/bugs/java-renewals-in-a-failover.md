# The Java example's single renewals failed in a failover (UG5)

**Who found it.** An independent check of the clients.

**How it showed.** The leader was killed. Puts only waited, but two calls of `keepAliveOnce` failed with UNAVAILABLE.

**Cause.** The example repeated a renewal that was unanswered, but not one that failed. jetcd makes only the call of `keepAlive` again.

**Fix.** Until a call has had its first answer, a passing error opens another after 250 ms, for up to five minutes.

**Test.** `TestTheExamplesKeepTheirLeasesAndWatchesAndEndWithTheirClient`.
