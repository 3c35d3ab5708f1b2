# A standby that fetched its values filled its disk to the last byte

**How it showed.** A wiped standby with slow reads had a disk too small for the values, and a reserve of 16 or 32 MiB. It should stop with an eighth of the reserve free.
It went on until a write failed, and opened its store again. Nothing was lost, but the machine's other shards would have met the full disk too.

**Who found it.** A tester of the full-disk fixes saw it once. The author of the fix made it repeatable with slow reads.

**Cause.** Fetched values ceased to count as waiting once they were written, but the free space was looked at only at the end of the maintainer's turn, after
compaction and the scrub. Meanwhile the same room was given out again. Besides, entries were taken without regard to the values that waited, and a page was taken
even if its room had gone since it was asked for.

**Fix.** The free space is looked at after each write of values, as it is for entries. Values that wait count when a keeper asks whether it is full.
A page that no longer fits is dropped, and its values are asked for again later.

**Test.** `TestARefillingStandbyWithSlowReadsDoesNotFillItsDisk` failed before, with no byte free, and now keeps 1.9 MB.
For a while one mutant removed both the limit on what is asked for and the one on what is kept, since either is enough for the older script.
An independent check noticed that this held neither. Now `a_standby_asks_for_no_more_values_than_its_disk_takes` catches `fetch-beyond-the-room`,
and `a_standby_drops_a_page_of_values_that_no_longer_fits` catches `keep-beyond-the-room`.

**Cost.** One more `statvfs` for each write of fetched values. On a disk that is all but full, a page can be sent twice.
