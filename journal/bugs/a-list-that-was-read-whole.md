# Opening a table read its whole list of blocks (ST4)

**How it showed.** `TestLongKeysAreNotAllHeldInMemory` failed in CI: 130 MiB were resident after a restart with 156 MiB of long keys, and 36 MiB with the same bytes as values. It allows a difference of 78.

**Who found it.** CI.

**Causes.** The allocator keeps freed memory for five minutes, so what is resident is about the most that a keeper has needed.

1. [The fix for ST4](long-keys-in-memory.md) kept little of a table's list of blocks, but read it whole first. That took 64 MiB here, and can take 128.
   Keepers had 92 to 129 MiB resident, and the leader was some 25 above the others. So the test could fail when the keeper that it measured led, and its twin with values did not.
   With an allocator that frees at once, the same keepers held 34 to 39 MiB, after a peak of 86.
2. If the kill cuts a merge short, the keeper does it again, and then has 250 to 315 MiB resident. The library holds the keys of the table that it writes, and their list.
   That is bounded by the size of a table, and is not what the test is about. We saw it only with no pause before the kill, but a slow disk would do the same.

**Fix.** The list is parsed and checksummed as it is read, 1 MiB at a time (`store/index/fences.rs`, `digests.rs`). Keepers now have 40 to 44 MiB resident, and the leader 59 to 75. No format has changed.

We left the merge as it is. Smaller tables for long keys would take eight times the descriptors, and the library fixes the size of a checkpoint's tables anyway.

**Tests.** `TestLongKeysAreNotAllHeldInMemory` has the same load and limit. It now counts a start only if no keeper wrote a table in it, and otherwise starts them again, up to three times.
It compares the largest of three keepers with keys to the smallest with values. The two smallest may differ by half as much.
It failed in two runs of three without this fix (90 and 80 MiB, and 72 and 71 between the smallest), and with fences that keep whole keys, as in ST4 (225 MiB).

`the_list_is_read_as_the_library_writes_it` checks the parser. `a_list_of_blocks_that_has_changed_is_damage` catches the mutant `unchecked-list-of-blocks`.

**Cost.** We now depend on how the library spells that list. Its version is pinned.
