# Scans instead of lookups

Two long jobs looked up keys one at a time, which in a large store is a random read for each. All figures are from ten nodes on **three cores of a crowded machine**, so only their ratios count.

## A pass over headers

[It looked up every old row](passes-over-headers.md#what-holds-it), to see whether that still lived. Now the leader scans its index once, beside the start of the pass, and sets a bit for each row's place in the log (`store/gc/live_rows.rs`).

- **A bit stands for 16 bytes of a header.** The earlier estimate of 780 MB was too high, since a row need not have a bit of its own: two that share one are looked up. 250 million small records take about 250 MB, by arithmetic.
- **A filter has the keys that were written since the scan,** from the later headers. The pass's own slots are left out, or they would fill it.
- **Only "it lives" is taken from the bits.** Any other row is looked up, so they never drop a row, and the check for an index that missed a write stays. A log that is half garbage still looks up half of its rows.
- There is no scan on a disk that could not spare a second copy of the index, since its snapshot keeps merged tables.

`verify/size -records 3000000`, one run each. The middle row has the [other changes](the-cost-of-cleaning.md) and no scan.

| | records a second | the leader's CPU, s | a standby's |
|---|--:|--:|--:|
| Before | 90,000 | 48.4 | 16.6 |
| Without the scan | 99,000 | 44.3 | 13.4 |
| With it | 124,000 | 27.3 | 12.5 |

The leader's jobs fell from 27 s to 11, the scan included. **A million records a second was not reached,** and no large or cold store was timed. One chunk is still out at a time, which held a quiet machine
to 400,000 where lookups were cheap. A record also costs each keeper 4 µs here, half of it in the index's merges.

The first run showed no gain, because `blindlog redeal` is a pass over values even if there are none. Any pass now scans, unless its values outweigh its headers.

## The check after a start

The census moved to a new snapshot at each step, and looked up twice every key that had been written behind it. [An earlier try](larkspurs-size.md#the-check-after-a-start) kept the snapshot, and with it all dead values, so it soon had to move on.

The census reads no body. Its snapshot now holds only the index's tables and the headers after it, and values are freed as usual. If the saved list of live values was loaded, no value is missing and the disk could hold
the index twice, it never moves on. While the log grows it then takes one part in a step, on one thread, and so does the check of the counts. In any other case it works as before.

1.5 million records, all nodes restarted, and 8,000 uniform overwrites a second for 25 s. Two runs of each in turn:

| | the census ended after | median and p99, ms |
|---|---|---|
| Before | 23 s; 21 s | 49, 175; 38, 107 |
| After | 11 to 13 s; 15 s | 22, 58; 25, 86 |

That is the gain of both rules together, with the other changes. **Whether it costs clients under a tenth of the peak was not measured:** that takes 40 million records and a cold index.

`a_census_that_writers_outrun_still_ends` allows 400 steps, and went to 409: the standby's flusher no longer stalled behind the snapshot, which shifted the rounds.
Nearly half of those steps only removed dead addresses. That is cheaper now, so a step takes four times as many. The test is unchanged.
