# After `recover`, `status` showed the backup of the lost cluster (LD7)

**Who found it.** An independent check of earlier leads.

**How it showed.** "The backup reaches …, 5s ago", of a backup that refuses the new cluster.

**Cause.** The note was salvaged with all other rows.

**Fix.** `recover` deletes it, and its steps say to begin a new backup.

**Test.** `a_salvaged_store_has_no_backup`. **Cost.** None.
