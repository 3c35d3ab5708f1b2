# `restore` judged the room for the trail by a file that was not applied

**Who found it.** A lead from reading.

**How it showed.** It asked for a larger `audit_bytes`. Once that was in the file, it went on without `apply`, and the keepers dropped a part of the trail.

**Fix.** It goes by the committed configuration, for the clients that it names too.

**Test.** `TestARestoreAsksBeforeItDropsAnyOfTheAuditTrail`. **Cost.** One more request.
