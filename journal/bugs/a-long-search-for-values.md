# New keepers passed the lead round for ever (LG1)

**How it showed.** After both sites were lost, new keepers of a store of 15 million records handed over the lead 26 times in
three minutes, and rebuilt no value.

**Who found it.** An independent search for bugs in 0acf3d4.

**Cause.** A leader looked for the keys of missing values in one job that read the whole log. After 1.4 s that counted as a hung disk.
The leader gave way to a keeper that lacked the same values, and the search began again.

**Fix.** `store::ValueSearch` reads 3 MiB in each job, and keeps no snapshot between them. If the trim point passes it, it goes on from there,
since live rows have been written again further on. And a keeper that lacks values [is no heir](a-leader-in-mid-refill.md).

**Tests.** `NewKeepersFinishALongSearchForValues` on real processes, `a_search_for_values_goes_in_steps_and_outlasts_a_trim` in `store`,
and `if_no_keeper_is_whole_one_leads_until_it_has_finished` in the simulator. The run with 15 million records has not been repeated.

**Cost.** None is known. A search still begins again if its leader dies.

## An independent attempt to break it

The scenario passed beside the census and the account of disk space. The rest was only read. A keeper that has just been wiped is whole, since its log is empty,
but it is behind the trim point and so no heir: wiping one again and again does not end another's search. A leader rebuilds values without regard to
its free space, and does not give way for space to a keeper that lacks as many. That was [fixed later](a-leader-with-no-room-for-its-values.md).
