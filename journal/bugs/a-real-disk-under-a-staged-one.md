# A real disk under a staged one

**How it showed.** `TestAnOverloadOfTheSlowestDisksSavesMostOfWhatItCould/all_ten_disks` failed once in a full check. It saved 89%, but 45 puts failed otherwise than by refusal, where 32 may. It did not print their errors.

**Who found it.** A run of `./check`.

**Cause.** The test was wrong. It stages disks of 1 MB/s by delaying each call, which then goes on to the real disk. Other tests share that one, so its time was added, on all ten nodes at once.
Under this overload the slowest puts take 3 to 4 s of their 5, so a further stall of 2 s times some out.

| the real disk | saved | timed out |
|---|--:|--:|
| Beside tests that write gigabytes, three runs | 47 to 82% | 0, 0 and 140 |
| None: folders in memory, 20 runs on a crowded machine | 73 to 89% | 0 in all |
| In memory, and syncs stall for 1.5 s as the load ends | 88% | 8 |
| The same for 2 s | 91% | 31 |

The last row looks like the failure. We have no trace of the disk from that run itself.

**Fix.** Where this test and `TestAnOverloadIsRefusedOnArrivalAndTheRestIsSaved` stage slow disks, the nodes' folders are now in memory. Loads, times and limits are unchanged. The first ten errors are printed.

**Test.** Without [two runs at a time](slow-disks-in-turns.md) it failed five times of six, at 60 to 71%. Without [the scrub's pace](a-scrub-that-starved-writes.md) it failed at 21%.
Without [the window's damping](a-window-that-swung.md) it passed twice, at 82 and 83%. It had seldom caught that, which has a unit test.

**Cost.** These cases now need the right to mount, as the tests of small disks do.

## The same where the links are staged

`TestAnOverloadOfLargeWritesSavesMostOfWhatItCould` must save 19 writes. They go one at a time, so each waits for two syncs of the real disk while the link is idle.
Beside other tests it saved 18 to 24, and failed once in 48 runs. Side by side, it saved 19 to 22 on the shared disk and 22 to 26 in memory. So all of these cases now have their folders in memory.
