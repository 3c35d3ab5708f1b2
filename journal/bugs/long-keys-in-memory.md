# Every long key stayed in every keeper's memory (ST4)

**How it showed.** With 156 MiB of 32 KiB keys and `cache_bytes = 16MiB`, a keeper held 193 MiB just after a restart. The same bytes as values took 38 MiB.
The keys are in the log, so a client could have left no keeper able to start.

**Who found it.** An independent search for bugs in 0acf3d4.

**Cause.** Each table's list of blocks was kept whole, and has the last key of each 4 KiB block. From 4 KiB up, that is every key.

**Fix.** A table keeps only the first 128 bytes of each block's last key (`store/index/fences.rs`). Where those do not settle a comparison, the search
reads the block, through the cache, and with the caller's leave to wait. The limit of 32 KiB and the tables' format are unchanged.
The library's two-level lists would not have done: their top level is also kept, and has every key from 4 KiB up.

What an open table keeps is now about two bytes a row with short keys, and at most 152 bytes for each block, besides its filter, with any keys.
That is under 4% of the keys and rows, so long keys cost no more memory for each byte stored than short ones. It still grows with the index, and lies outside `cache_bytes`.
Writing a table holds its keys and its list for a moment, up to about three times the 128 MiB of a table. Opening one [no longer does](a-list-that-was-read-whole.md).

**Tests.** `TestLongKeysAreNotAllHeldInMemory` and `TestLongKeysDoNotStayInMemory` failed before, and pass.
`keys_that_differ_only_far_in_are_found` compares lookups and scans with a map, for keys on both sides of the 128 bytes. It catches the mutant `fences-settle-every-key`.

**Cost.** Among keys that share their first 128 bytes, finding one takes up to 15 more blocks in each table searched, which are then cached.
The meter does not charge for those. Other keys read the same blocks as before.
