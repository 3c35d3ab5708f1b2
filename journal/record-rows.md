# How records and their history lie in the store

**Problem.** One thread executes every write, a prefix Range must not pay for history, and old
revisions must be readable and then dropped as fast as they are made.

**Options.** Only the last was built; the others were ruled out by counting.

| layout | why not |
|---|---|
| `key, revision -> value` | Every write needs a seek, which no Bloom filter helps. A Range walks all history. Purging needs a second index by revision. |
| A row for each key, and versions by revision that name their predecessor | Reading a hot key as of n writes ago takes n lookups. |
| The same, with skip links | Chosen. |

The key's row remembers its last version whose number is a multiple of 8, of 64, and so on, and each
such version links to the one before. A write takes no further lookup. A test reads each of 40,000
versions of one key and allows 50 lookups.

**Retention needs no bookkeeping of its own.** Each version notes when it was written and how many
bytes it made obsolete. The sweep that follows Compact simply goes further while history is too old
or too large, and moves the compacted revision as it goes.

**Measured** on a 32-core VM with a load average above 20: random overwrites of 60,000 keys with 8 KB
values, history at its limit so that each put also pays for a purge, and the store's share included
(by a test that has since become the `throughput` example).

| puts in a batch | sweeping with every batch (1d9f796) | once in 32 writes (7895550) | log overhead |
|---|---|---|---|
| 1 | 31.0 µs | 21.2 µs | 167 bytes |
| 40 | 16.0 µs | 15.1 µs | 137 bytes |
| 120 | 17.9 µs | 16.9 µs | 136 bytes |

**Wrong guess.** We expected a few microseconds. In a profile, 40% of the executor's time was index
lookups. About half of that is the key's row; the rest is the store asking, for its count of live
bytes, about the new version's row (which cannot exist) and the purged one. At this cost one executor
tops out near 60,000 writes a second, so those two lookups are the first thing to remove.

**What the model test found.** After a final Compact it counts rows, and found 313 where 43 were due;
with cleaning off it passed. Every answer had been right, because nothing pointed to the extra rows.
The index's young tree dropped tombstones on reaching its own last level, though they still hid rows
in the old tree. A deleted record's own row could have come back the same way. Deletes are now
ordinary values until no tree lies beneath (a27dfb7).
