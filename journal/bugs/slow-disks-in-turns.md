# Equally slow disks worked in turns

## How it showed

The author of the [fix for SL3](overload-on-slow-links.md) found it while writing its test. With all ten disks at 1 MB/s and `shamir`, an overload saved 58 to 63% of what it could.

## The cause

An entry goes to the keepers' disks first, and then to the acceptors'. Each disk syncs all that waits for it at once. So the four runs of a window were joined at the
leader's disk, committed together, and were replaced together. A trace of each disk's writes showed them idle for a third of the time.

## The fix

While the leader's own disk takes over 58 ms for a run, it is given two runs at a time, each a sixth of the window (`keeper/term/window.rs`).
A run that fills that part counts as having filled the window. Otherwise the window could not grow on a disk whose syncs are slow at any size.

We first spread the runs out in time, and made them smaller. Those saved 50 to 64%.

## The test

`TestAnOverloadOfTheSlowestDisksSavesMostOfWhatItCould/all_ten_disks` failed without it. With it, three clusters at once on three cores saved 84 to 88%.
Run as `./check` runs it, it saved 77 to 90% in five runs. Four at once, beside compilers, saved 64 to 90% in 19 runs, with a median of 77%.

## The cost

None is known, and nothing changes on a fast disk. With syncs of 150 ms and 4 MB/s offered, one run each: on keepers alone 99% was saved before and all after, and on all ten nodes 44% before and 92% after.
