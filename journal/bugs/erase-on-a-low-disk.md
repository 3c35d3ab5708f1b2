# `erase` waits in silence on a low disk (TE2, open)

**Who found it.** An independent check of the fixes to erasure and full disks.

**How it showed.** On a disk that was low on space, where deletes worked, `erase` said nothing and erased nothing.

**Fix.** None was tried yet.
