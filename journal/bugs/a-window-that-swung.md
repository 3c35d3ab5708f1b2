# The window swung on slow disks (SL3)

**How it showed.** With all ten disks at 1 MB/s, `TestAnOverloadOfTheSlowestDisksSavesMostOfWhatItCould/all_ten_disks` saved 69 to 84%, where it needs 70.

**Who found it.** Runs of that test, which passed narrowly.

**Cause.** The window followed the time of each run. On such disks that doubles if a run just misses a sync, so a trace showed the window between 200 KB and 1.2 MB within a second.
Runs are a sixth of it. Those cut for a large window blocked a small one until the disks stood idle, and small runs spend more on headers and syncs.

**Fix.** While the leader's own disk is slow, one run changes the window by a tenth at most (`TimedWindow::damp`). One that is far too large still falls at once, to one and a half times what fits.

With a tenth each way, it saved 82 to 88% in four runs, against 69 to 79% in four beside them, and 79 to 87% in four later ones. Bounding only its growth saved 76 and 82%. A longer aim as well saved 83 to 91%,
which did not seem worth the longer queue. A core that is shared evenly with compilers still fails the test.

**Test.** That one, and `on_a_slow_disk_one_run_changes_it_little_unless_it_is_far_too_large`.

**Cost.** On a disk whose syncs take over 58 ms, the window needs seven runs to double. Nothing changes on a fast disk.
