# A keeper asked the wrong keeper for each page of values, and for more than its disk took

## The same keeper for the same page

**How it showed.** No keeper was whole. The leader held three quarters of the values, and the standbys stayed at 0%.
A tester of the full-disk fixes saw it once, and found the cause by reading.

**Cause.** An empty answer moved the `ValueFetcher` on to the next page of 4,096 values, and also to the next keeper. With two pages and two keepers,
every pass asked the same keeper for the same page.

**Fix.** A page is passed over only once every keeper has said that it has none of it.

**Test.** `every_keeper_is_asked_for_a_page_that_the_others_lack` in `keeper`, with the mutant `page-asked-of-one-keeper`.

**Cost.** A page that no keeper has takes one request to each, and not one in all.

## More than the disk took

**How it showed.** In a new script of the simulator, a standby with a small disk met a failed write while it fetched values.
The author of [the fix beside it](a-leader-with-no-room-for-its-values.md) found it.

**Cause.** A keeper that was not yet full asked for a whole page, whatever room was left, and did not count the values that waited to be written.
With a small reserve, those are more than the part that is kept for them.

**Fix.** It asks for at most half of the room that those leave.

**Test.** `a_leader_with_no_room_for_its_values_gives_way` in the simulator, and `a_standby_asks_for_no_more_values_than_its_disk_takes` with the mutant `fetch-beyond-the-room`.

**Cost.** The last pages before a disk is full are smaller.
