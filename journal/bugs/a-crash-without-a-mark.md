# A crash could leave no mark in the audit trail (K109b)

**Who found it.** An independent check of the admitted limits.

**How it showed.** A keeper started, answered a put and a read, and was killed. The trail had neither, and its starts and stops were in pairs.

**Cause.** `KeeperStarted` waited in memory with the run's first calls.

**Fix.** The first recorded answers of a run wait until the mark is in the log. A keeper without calls still writes nothing. `KeeperStopped` is stored after all other pages.

**Test.** `TestARunThatCrashesAfterItsFirstAnswerLeavesAMark`. **Cost.** One more commit for those answers. They wait a second at most, so that a full cluster still serves reads: a run
during which the log never takes a page leaves no mark.
