# A standby at its disk bound was handed the lead, and passed the bound

**How it showed.** `TestKeepersWithSlowReadsKeepToTheirDiskBound` failed in 3 of 10 runs, with 250 to 257 MB of 250. 0d697c23 passed 4 of 4.

**Cause.** A standby at its ceiling takes in no entries, so its disk is idle and seems quick. A leader with the same slow reads gave way to it.
Its recovery then wrote all the slots that it lacked, which no ceiling holds back. In the run that we measured, the folder grew by 16 MB in the tenth of a second in which it took over.
We did not find what in this release made that more likely.

**Fix.** A standby that is behind, and at its ceiling, does not count as current. So a leader that is current does not give way to it for speed.

**Tests.** That test then passed 8 of 8, with at most 240 MB. The rule has no story or mutant of its own yet.

## What is still open

- Such a standby still recovers past its bound if the leader dies, and no other keeper is better.
- In one of the three failures the old leader was outrun after it gave way, and started over. A store had no ceiling until it had all rows.
  It now keeps to its bound, or to what it held at its opening if that is more, and drops the values from before a file at a time, newest first. Once those are gone it has no ceiling again, so values that die during a long start can still pass the bound.
- A standby at its bound that is even one slot behind cannot relieve a slow leader.
