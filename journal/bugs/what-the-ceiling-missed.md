# A keeper still passed its disk bound by a few percent

**How it showed.** The two tests of [the ceiling](slow-reads-and-the-disk-bound.md) allowed 1.25 and 1.5 times the bound. A feeder had reached 104 MB of 100, and a keeper with slow reads reached 252 MB of 250.

**Found by** an independent check of those tests against the promise.

**Cause.** The ceiling did not count entries that were not yet applied, the file that a compaction is writing, or files that wait [to be recycled](../recycling-segments.md). Those were up to 11 MB of the 250.

**Fix.** A leader counts all that it has proposed, and a standby all that it has yet to apply. The ceiling is one file lower. Files that wait to be recycled count too, and are freed at once if they do not fit under it.
A standby at the ceiling fetches no missing values.

**Tests.** With the workload of `TestKeepersWithSlowReadsKeepToTheirDiskBound`, a keeper now reached 234 MB in each of two runs.
`TestKeepersThatFeedAnEmptyOneKeepToTheirDiskBound` now allows the bound and no more, index and all.
In `segments`, `the_oldest_go_when_there_is_no_room_for_them`.

**Cost.** Writers begin to wait 64 MiB sooner by default, and sooner still by what is in flight. Speed at the peak was not measured again.

## What was still open

This was [fixed later](a-feed-that-fits.md). The feeder's test failed in about half of its runs, with 102 to 121 MB. It was marked as expected to fail (K28). In the run that was looked at, both feeders were standbys that had fallen behind.
A standby at its ceiling stops asking for entries, but takes all that is already on its way, which is up to 32 MiB. The default bound leaves room for that, and a small one does not.
The slow reads' test can meet it too, and so still allowed 1.5 times the bound.

**An attempt that was undone.** A standby at its ceiling dropped what arrived, and asked for it again later. The feeders then held at most 94 MB in eight runs of eight.
But two scripts of the simulator failed, one of them `a_keeper_that_starts_over_is_not_outrun_by_the_trim_point`. A standby that does not catch up is the worse bug.
What was left to try was that a standby tells its feeder how much room it has, which changes the protocol.

## A standby with tiny files never caught up

With the other fixes merged, the story `a_retained_log_outlasts_a_pause_unless_that_takes_too_much_memory` failed. Its files are 600 bytes, so the standby's room let fewer entries through in a round trip than the
load added, and it had to start over again. A standby now claims a least room, whatever it has. The story is unchanged, and passes.

16 KiB proved too little in seed 72000370 (`--liars --second-life`). A standby at its bound asked ten times a second, and the load was just 160 KB/s. The least is now 128 KiB, and that seed passes.
