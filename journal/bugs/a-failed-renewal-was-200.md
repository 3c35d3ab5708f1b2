# A JSON renewal that failed had the status 200 (AP13 = US7)

**Who found it.** An independent check of the clients.

**How it showed.** Without a quorum, `curl --fail` took `no leader` for success.

**Cause.** A stream's head was sent before its first line was known.

**Fix.** Every stream takes its status from its first line.

**Test.** `TestARenewalThatFailsHasItsErrorsStatus`.
