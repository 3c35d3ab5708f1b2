# Responses of a ninth of the stated limits were refused (L9)

**How it showed.** With keys of 15 bytes, a `keys_only` range was refused at 31 MiB of its 256, or at 5.9 of 48 at a keeper that was no member of the shard. A delete with `prev_kv` was refused at 4.3 MiB of its 32.
At such a keeper, a watch was cancelled for a revision of 27 MiB.

**Who found it.** A tester of the clients.

**Cause.** A response was built of decoded records, and each was charged the memory that it took: 216 bytes besides its key and value, and 184 for an event.

**Fix.** A record is charged the bytes that it takes in the response, and is held in no more than that.

- A range packs the records that it has chosen into one buffer (`records/choice.rs`). It then reads their values, 65,536 at a time, and encodes them at once. Deletes and transactions are encoded in the same way.
- A range over several shards merges their encoded responses in the same kind of buffer, and large ones on another thread.
- A page of events is encoded as it is read.

Responses have the same bytes as before, and a response is still in memory about twice while it is being made.

| on four cores of a crowded machine | before | after |
|---|---|---|
| 1.1 million keys (28 MiB): the keeper grew by | 290 MiB | 52 MiB |
| the same, in time | 1.5 s | 1.4 s |
| the newest 100,000 of 900,000 keys | 0.9 to 1.0 s | 1.2 to 1.3 s |

**Tests.** These failed before the fix: `a_range_in_any_order_needs_just_the_room_that_its_records_take`, `a_delete_returns_as_many_short_records_as_its_limit_holds`, and all three parts of
`TestResponsesOfManyShortRecordsReachTheStatedLimits`. `merged_ranges_need_just_the_room_that_their_records_take` covers the merge.

**Cost.** A large sort takes a third longer. As part of a write, the one in the table is close to the 1.25 s for which a write may wait: on that machine it got `too many requests` in one try of three before, and in two of three after.

## Three more answers

The first fix left these refused below their limits.

- **A revision's events at a member of the shard** were still held decoded, and each counted 184 bytes more. Now every page stays encoded until it is sent, and is cut into fragments as it is (`records/watch/encoded.rs`).
  Tests: `TestAMemberTellsARevisionOfJustUnder256MiB` and `a_page_needs_just_the_room_that_its_events_take_and_is_cut_between_them`.
- **A `keys_only` range that is sorted by value** counted the values, so 49 keys with values of 1 MiB did not fit in 48 MiB. Now it passes over the range again and again. Each pass finds the next keys whose values fit in the room for the response.
  Tests: `TestKeysAreSortedByValuesThatWouldNotFitInAResponse` and `keys_are_sorted_by_values_of_several_times_the_room`.
- **A range over several shards with a `limit`** needed that many records of each shard to fit, though the merge may drop most of them. A shard that refuses is now asked again for its best records, up to the first that does not fit.
  All that it left out comes after that one. So the answer is exact unless the merge chooses that one, and then it is refused: that shard's part of it is too large indeed.
  Tests: `TestARangeOverShardsNeedsRoomOnlyForWhatItReturns` and `parts_that_were_cut_short_are_merged_if_what_they_give_fits`.

`TestAMemberTellsARevisionOfJustUnder256MiB` could not have passed as it was, since its revision was larger than the history that `dev` keeps. It now keeps 1 GiB, and still fails without the fix.

**Cost.** Only requests that were refused before pay. Keys that are sorted by value read all values of their range once for each 256 MiB of values that belong to the keys returned (48 MiB at a keeper that is no member), so the time grows with the square of the size.
That stops when the client gives up. In a write it counts as work. A range over shards whose limit is too high is refused only after it has read that much from each shard. Keepers have one more question for each other.

## Keys of several shards, sorted by value

The merge needs the values, so they counted, and 100 keys with values of 1 MiB were refused.

**Fix.** After that refusal, the keeper makes the same passes as one shard does (`records/keys_by_value.rs`). Each pass reads all shards through RangeStream's cursors, which keep one revision for each shard.
So the rules for ties, limits and orders are still written once. Test: `TestKeysOfSeveralShardsAreSortedByValuesThatWouldNotFit`, which now also checks the answer in each of the three orders.

**Cost.** Only requests that were refused before pay. All values of the range are read, or cross a link, once for each 256 MiB that belongs to the keys returned. It fails as compacted if a shard's revision is swept meanwhile.

**Not built.** The merge could take each shard's sorted keys, and read their values one by one. That is a confirmed read for each key, or two minutes for 6,000 across the WAN, and a second merge to get right.

## Memory over several shards

A tester read 254 MiB from four shards in one sorted range, and the keeper grew by 765 to 1,175 MiB. A shard's part gave back its room before it was merged, and up to 65,536 values were read at once.
Now a part keeps its room until it is merged, and values are read 32 MiB at a time. What is alive is then about twice what is charged, as for any response: the merge's buffer, and the response that is made from it.

The keeper's peak did not fall, probably because the allocator keeps freed buffers for some seconds. In three such ranges it grew by 709 to 876 MiB, and by 703 to 850 before. So the threat model still says up to five times.
The room for such ranges bounds how many are under way.
