# Paced credit again, and the targets for the slowest requests

[Paced credit](past-saturation.md) had been taken back for a failure whose cause [lay elsewhere](after-a-cap.md). a3976d89 restores it, with its story and two mutants. The question was whether it makes any test less steady.

## What it gains by itself

`scripts/worst-seconds --dir /dev/shm` on a quiet 32-core VM, the two builds in turn, three times.

| | 7187d96c | a3976d89 |
|---|---|---|
| The steady peak: p99 of the worst second, ms | 107; 51; 60 | 54; 63; 58 |
| From idle to 60,000 writes a second | 403; 274; 208 | 170; 161; 208 |
| The leader stalls for 0.5 s | 1,458, with 13,119 refused; 946; 799 | 700; 705; 692 |
| 120,000 offered: thousands saved a second | 40; 55; 54 | 58; 57; 63 |
| A modest client beside that: median, ms | 226; 187; 176 | 106; 98; 103 |
| Its refusals, of 1,500 | 35; 0; 17 | 0; 0; 0 |
| A killed leader stops writes for, ms | 252; 285; 286 | 249; 290; 239 |

So the 0.34 s of a killed leader was that earlier VM's. Both builds meet 0.3 s on this one, and nothing was changed for it.

## The tests' margins

Both builds ran at the same time on eight cores of a crowded VM, which was slow enough to fail tests that usually pass.

| | 7187d96c | a3976d89 |
|---|--:|--:|
| `TestABriefCapFailsNoPutOfAnImport`, with its cap of 1.5 s: runs that failed | 0 of 8 | 0 of 9 |
| A copy with a cap of 2.5 s | 2 of 6 | 0 of 6 |
| And of 3.5 s | 3 of 6 | 0 of 6 |
| `TestRefusalsOnASlowLinkEndWithTheirCause`, two on two cores, beside a saturated disk | 16 of 20 | 8 of 20 |
| The same, five clusters on two cores | 1 of 6 | 4 of 6 |
| `TestAnOverloadOfTheSlowestDisksSavesMostOfWhatItCould` | 2 of 3 | 3 of 5 |
| `TestAnOverloadedSlowLinkStillSavesWrites` ([SL9](bugs/an-overload-without-cpu.md)) | 6 of 6 | 7 of 7 |

The brief cap's margin was thin because the leader's own clients took the link, and puts at standbys had used 1.2 s of their 5 before the cap began. The leader's credit now follows its link, and the import bears a cap that is 2 s longer.

The two rows of the refusals disagree. With its two cores to itself that test passed, and its last refusal came at 5.6 s, where 10 are allowed. It now logs that time.
**The last two tests are fragile with either build.** With all ten disks slow, 63 to 76% were saved on this VM, where 70 are demanded. We did not find where the rest goes.

With a3976d89 the tests of `keeper` and `sim` passed, as did `verify/failover`, 19 ordinary scenarios about load, and 25 of the 26 tests of `overload.toml` that are about writes. PC5's test passed its one run, and keeps its mark.
