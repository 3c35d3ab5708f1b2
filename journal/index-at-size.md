# The index with 250 million keys

The index's own tables and merges had never been timed at size. Our machine had no room, so this ran on 8-core VMs whose disks do about 60,000 random reads a second. Each figure is one run.

## One store

    throughput DIR --short-keys --value-bytes 0 --skew 0 --commands-per-run 1000 --keys N --loaded M --puts 0

That is the example of `records`. The VM had 24 GB of disk, so keys have 6 bytes, values none, and only the index was on the disk. With keys of 33 bytes, 25 million took 134 bytes each in the index, and 137 in the log.

| million keys | index | inserts a second | CPU to save and merge, µs a key | a warm lookup, µs | peak memory |
|--:|--:|--:|--:|--:|--:|
| 25 | 2.2 GB | 223,000 | 4.2 | 11 | 0.70 GB |
| 100 | 8.9 GB | 169,000 | 6.4 | 15 | 1.01 GB |
| 175 | 15.6 GB | 147,000 | 7.2 | 20 | 1.25 GB |
| 250 | 22.5 GB | 151,000 | 6.9 | 27, partly cold | **1.50 GB** |

The load wrote the index about eight times. At the peak's rate, merges take a quarter of a core. The largest store opened in 1.0 s, and in 1.7 s with its index out of the page cache.

Then we overwrote uniformly chosen keys, while the index was dropped from the page cache four times a second. The count after a start ran meanwhile.

| million keys | puts in a run | one thread asks the disk | up to four do |
|--:|--:|--:|--:|
| 25 | 120 | 36,300 | |
| 250 | 120 | 17,900 | 24,300 |
| 250 | 600 | | 39,700 |

The example does one run at a time, and a leader that falls behind takes larger runs. So the peak's rate is just about reached, with 15 ms more latency.

## Ten machines with 40 million

Records of 32 bytes, with the `larkspur` round trips.

| | before | after | change |
|---|--:|--:|---|
| Loading, records a second | 158,000 | 243,000 | Merges in parts |
| All keepers emptied, until one serves | 102 s, and five campaigns | 67 s, and one | The same |
| 40,000 uniform overwrites a second, warm | all, p99 80 ms | all, p99 93 ms | |
| The same, cold | 29,000 to 31,000 | all, p99 100 ms, with 20 million | Four threads ask the disk |

**One thread merged, and checkpoints waited for it in lumps.** Up to 512 MB of checkpoints went into the first level at once, and all of that had to move down before the next. So a rebuilding keeper applied nothing for
seconds, which passed for a hung disk, and it gave the lead away. A merge is now cut into parts of one table each, and takes up to five threads as the backlog grows. What lies in a level that has no room for it counts as
backlog too, so checkpoints get their turns one by one. We did not time those two apart.

**A lookup that does not wait still costs 30 µs,** half of it in handing the read to a virtual disk.

## What we got wrong

- **Opening seemed to grow with the store:** 2.4, 10, 18 and 26 s. The example never told its maintainer the time, so the mark of the values stayed at zero, and each opening read the whole log. A keeper does tell it.
- **We took 30,000 cold writes a second for the disk's limit.** The disk does twice that.
- **Then we tried to overlap the leader's runs,** which a small window forbids. Allowing a second run if all that waits fits gained nothing, since under overload one run takes the whole credit. It is in the history, as "keeper: put off overlapping small runs".

## What is left

- Rows come back at 600,000 records a second, each with two rows. At 250 million that is seven minutes or more.
- After that rebuild, one keeper of three kept a core busy in its maintainer for over five minutes, where the others took 46 s. A second run showed it recounting the buckets of ranges. It was [a loop that never ended](larkspurs-size.md#the-recount-that-never-ended).
- No pass over the headers was timed at these sizes, and no store had 250 million values.
