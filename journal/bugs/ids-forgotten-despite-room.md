# A late retry overwrote a newer value (K112)

**Who found it.** An independent check of the known limits.

**How it showed.** After 12 minutes, a put with a UUIDv4 was applied again.

**Cause.** An id without a time was forgotten after 11 minutes, however much room was free.

**Fix.** While the ledger has such an id, pages are forgotten only beyond 34 MiB, or on nearly full disks. A row of its own, which 0.2.0 ignores, names the last page that has one.

**Test.** `an_id_without_a_time_is_kept_until_its_room_is_needed`.

**Cost.** For a shard that is sent such ids, up to 34 MiB of live bytes and some 15 MB of memory for good.

**What is left.** With bounded room, an opaque id is forgotten in the end, and nothing then tells it from a new one. `an_id_without_a_time_is_not_applied_again_once_its_room_was_needed` shows it, and is expected to fail.
