# `restore --prefix --at` gave part of a large delete (BK7)

**Who found it.** An independent check of the backups.

**How it showed.** About 200,000 of 260,000 records came back.

**Cause.** The row of the delete was filtered by its first key, which lay before the prefix. An erasure of that key did the same.

**Fix.** Such a row passes both filters.

**Test.** `a_prefix_within_a_large_delete_is_gone_from_its_first_piece`. **Cost.** None.
