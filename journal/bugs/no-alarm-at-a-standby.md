# A standby that refused puts listed no alarm (RV8)

**Who found it.** An independent check of the code.

**How it showed.** With full acceptors, only the leader listed NOSPACE and failed `/health`.

**Cause.** The alarm went by the keeper's own view, which covers the acceptors only while it leads.

**Fix.** It also goes by the reason for refusals that `status` and `/ready` show, which has the leader's word.

**Test.** `TestEveryKeeperListsTheAlarmWhenAcceptorsAreFull`.
