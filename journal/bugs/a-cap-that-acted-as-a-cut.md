# A cap that acted as a cut

**How it showed.** `TestRefusalsOfBurstsEndWithTheirCause` failed in CI, and its output was lost. Earlier, its control had [failed once in twelve runs](../one-budget.md#the-costs-and-what-is-left), when the standby's links had all timed out.
It passed 33 plain runs on a crowded VM, so we do not know which assertion failed. We found a way for each, both in the harness.

**The control.** The relay gave each connection of a capped node an eighth of a second in turn. A keeper has over a dozen. With nine busy, each is silent for over the 1.05 s after which a link is closed, where a real link would mix their packets.
A standby with no link to the leader has no overload. In two runs its link closed about 0.1 s after the overload had begun, so the control only just held.
Turns now last a thirty-second of a second. Caps of 2 MiB/s and more are relayed as before.

| turns | runs in which a link timed out under the cap |
|---|--:|
| 125 ms | 9 of 29 |
| 31 ms | 0 of 22 |

**The other assertion.** The nodes wrote to the disk that all tests share. Syncs of 100 or 300 ms did no harm. A staged stall of 3 s late in the test caused a second overload, as it should, and 32 refusals failed one run of two.
This test and its two siblings now have their folders in memory, [as others do](a-real-disk-under-a-staged-one.md). Loads, times and limits are unchanged.

**Cost.** These three tests now need the right to mount.
