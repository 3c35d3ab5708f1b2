# Responses of a ninth of the stated limits were refused (L9)

**How it showed.** With keys of 15 bytes, a `keys_only` range was refused at 31 MiB of its 256, or at 5.9 of 48 at a keeper that was no member of the shard. A delete with `prev_kv` was refused at 4.3 MiB of its 32.
At such a keeper, a watch was cancelled for a revision of 27 MiB.

**Who found it.** A tester of the clients.

**Cause.** A response was built of decoded records, and each was charged the memory that it took: 216 bytes besides its key and value, and 184 for an event.

**Fix.** A record is charged the bytes that it takes in the response, and is held in no more than that.

- A range packs the records that it has chosen into one buffer (`records/choice.rs`). It then reads their values, 65,536 at a time, and encodes them at once. Deletes and transactions are encoded in the same way.
- A range over several shards merges their encoded responses in the same kind of buffer, and large ones on another thread.
- A leader encodes a long page of events for another keeper as it reads them. That keeper decodes them in the 256 MiB that it has set aside: 48 MiB, and 184 bytes for each of at most half a million events.

Responses have the same bytes as before, and a response is still in memory about twice while it is being made.

| on four cores of a crowded machine | before | after |
|---|---|---|
| 1.1 million keys (28 MiB): the keeper grew by | 290 MiB | 52 MiB |
| the same, in time | 1.5 s | 1.4 s |
| the newest 100,000 of 900,000 keys | 0.9 to 1.0 s | 1.2 to 1.3 s |

**Tests.** These failed before the fix: `a_range_in_any_order_needs_just_the_room_that_its_records_take`, `a_delete_returns_as_many_short_records_as_its_limit_holds`, and all three parts of
`TestResponsesOfManyShortRecordsReachTheStatedLimits`. `merged_ranges_need_just_the_room_that_their_records_take` covers the merge.

**Cost.** A large sort takes a third longer. As part of a write, the one in the table is close to the 1.25 s for which a write may wait: on that machine it got `too many requests` in one try of three before, and in two of three after.

## What is still open

- **A revision's events at a member of the shard** are still held decoded, and each counts 184 bytes more. That takes 35 MiB of the 256 from a revision of 200,000 events, and 88 MiB from one of half a million.
  Not counting them would pass the room that was set aside. A fix must keep pages encoded until they are sent, through the cutting into fragments too. Test: `TestAMemberTellsARevisionOfJustUnder256MiB`.
- **A `keys_only` range that is sorted by value** holds the values of the keys that it returns, and they count. So 49 keys with values of 1 MiB do not fit in 48 MiB.
  A fix must sort by reading values again and again, or on the disk. Test: `TestKeysAreSortedByValuesThatWouldNotFitInAResponse`.
- **A range over several shards with a `limit`** asks each shard for that many records, and each of those responses must fit, though the merge may drop most of it. This was found by reading, and has no test.

## Memory over several shards

A tester of this fix read 254 MiB from four shards in one sorted range. The keeper grew by 765 to 1,175 MiB, where it grew by 733 to 756 before, in one run each. The threat model had said twice the response,
which holds only for one shard. The copies are made while the shards' parts are merged, and the room for such ranges still bounds how many are under way.
