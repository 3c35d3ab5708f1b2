# A restore into fewer shards dropped most of the audit trail (LD9)

**Who found it.** An independent check of earlier leads.

**How it showed.** Of 37,540 keys in the trail, under half were left, and it still verified.

**Cause.** Several shards' trails went into one shard's `audit_bytes`.

**Fix.** Before loading, `restore` compares each new shard's room with what the old shards could keep. It names the setting that is needed, and drops pages only with `--yes`. Sizes are estimated from the packs, with a quarter to spare.

**Test.** `TestARestoreAsksBeforeItDropsAnyOfTheAuditTrail`. **Cost.** Another pass over the entries, and over the packs' indexes if the trail is large.
