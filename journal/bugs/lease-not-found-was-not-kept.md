# `lease not found` was not kept under the request id (RE3)

**Found by** an independent check of a record of requests.

**How it showed.** Outside shard 0, a transaction got that error. Sent again with its id, it took its other branch and overwrote a newer value.

**Cause.** The keeper made the error up from the home's answer, outside the log.

**Fix.** The keeper sends the shard a command under the write's id that is always rejected so. If another try was applied meanwhile, its answer is given.

**Test.** `TestALeaseThatWasNotFoundIsAnAnswerInEveryShard`.

**Cost.** Such a write takes five commits to fail, or six with an id, where it took three.
