# A few hundred watches and one write froze a keeper (CL8)

**How it showed.** With 500 watches of 79,000 filters each, one transaction of 74,000 puts kept every other watch at that keeper silent for 48 s.

**Who found it.** An independent search for bugs in 0acf3d4.

**Cause.** Each change was held against each sleeping watch of its stem, and against each of its filters, under a lock that all watches need.
Many ranges with one stem, or stems of many lengths, would have cost as much.

**Fix.** A watch keeps at most its two distinct filters. Going by stems gets 16 steps for each change and each sleeper. Past that, the changed keys are
sorted, and each sleeper is looked up among them (`etcd-api/watch/sleepers.rs`). So the work is a sum, and no longer a product.

**Tests.** `TestCostlyWatchesDoNotStopAKeeper`, and `TestManyRangesOfOneStemAreEachWoken` for the second way.

**Cost.** None is expected for ordinary watches.

## An independent attempt to break it

The second way of waking was read against `Change::concerns`, for each kind of range, filter and start revision, and misses no watch. Both tests passed. No new recipe was run.
