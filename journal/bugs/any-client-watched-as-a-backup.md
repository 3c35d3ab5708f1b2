# Any client could watch as a backup does (RV2)

**Found by** an independent review of the code.

**How it showed.** A client that set `last_revision` was told the end of a large delete, which was a key's name beyond its rights. It also passed erasures uncancelled.

**Cause.** The field alone made a watch a backup's.

**Fix.** Such a watch needs `admin`. It is denied, since clearing the field would make a watch that never ends.

**Tests.** `only_an_administrator_watches_as_a_backup_does`.

**Cost.** None.
