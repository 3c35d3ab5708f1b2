# Status gave another shard's revision (TB10)

**Who found it.** An independent check of the clients.

**How it showed.** At a keeper without shard 0, "compact all but the last 100" kept 10.

**Cause.** Status and Alarm took the header of the keeper's first shard. Compact concerns shard 0.

**Fix.** Both have shard 0's header. If that shard does not answer within a second, Alarm makes do with any other and gives no revision, so one stopped shard does not fail `/health`.

**Test.** `TestStatusAndAlarmHaveTheRevisionThatCompactGoesBy`.

**Cost.** While shard 0 has no leader, Status fails at every keeper.
