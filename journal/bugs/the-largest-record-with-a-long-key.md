# `restore --prefix` failed on the largest record with a long key (BK22)

**Who found it.** An independent check of the backups.

**How it showed.** "request is too large".

**Cause.** A put's guard was excused only up to 4 KiB.

**Fix.** The put's own key does not count in that.

**Test.** `the_largest_put_can_compare_its_own_long_key`. **Cost.** None.
