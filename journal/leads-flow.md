# Leads on flow control and ranking

| lead | outcome |
|---|---|
| K174: the test of a slow leader has a thin margin | Reproduced with slow syncs, and not with a lack of CPU. [Partly fixed](bugs/a-small-write-behind-an-heirs-backlog.md); the heir's truncation is the largest step left. |
| K154: the lead moves as a `redeal` begins | Reproduced during a load of two million records, and [fixed](bugs/a-merge-that-looked-like-a-hung-disk.md). The nearly full standby [was fixed before](bugs/a-nearly-full-standby-passed-any-trial.md). |
| K157: puts time out in an overload of very slow disks | Not reproduced in 37 runs of that case, 36 of them of 7 s so as to meet the load's end often. The slowest put took 3.3 s of 5, so a stall of 2 s is enough. A new journal's 2 MiB of zeros would be one on those disks, but that is a guess. No test. |
| K153: a slow leader stays if it commits 32 MiB/s, or if no standby can pass | True by reading, and not changed. Without those bounds a trial would cost too much, or an equal machine would pass it. |
| K159: a light client waits 100 ms beside a flood, and a frozen leader at the peak causes refusals | Not run, since it takes a whole quiet machine. Beside a flood of large writes, a small one [now waits only for the window](bugs/a-small-write-behind-an-heirs-backlog.md). A flood of small ones is as before. |
| K160: an overloaded standby becomes the backup again, and trials cut an overloaded leader's rate | The first did not show: in the simulator such a standby saves 1,202 writes of the 1,200 that its link carries. The second is not fixed, and is [a part of PC5](bugs/the-backlog-of-a-cut.md#a-trace-after-a-cap-on-all-keepers). |
