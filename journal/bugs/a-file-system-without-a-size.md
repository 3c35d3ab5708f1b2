# DF4: nothing was saved on a file system that reports no size

**Who found it.** An independent check of the defaults.

**How it showed.** On a tmpfs with `size=0`, every put got `no leader`.

**Cause.** Such a file system reports no blocks, free or not, and so counted as full.

**Fix.** One that has no blocks at all is taken to have room. A quota still counts there.

**Test.** `a_file_system_without_a_size_is_not_full`, in `segments`.

**Cost.** None.
