# `erase` left values in the clear in files of 0.1.0 (UP1)

**Found by** an independent check of the operator's tools.

**How it showed.** After the upgrade, `grep` found an erased value on all three keepers once `erase` had succeeded. Near a quota it stayed for good.

**Cause.** With `ssms` no file of values was purged, since a sealed value dies with its key. A value of format v8 is not sealed.

**Fix.** The purge that `shamir` has also runs while any old file is left, over those files alone. If room is short, a purged file is copied as it is, less the dead values.
Converting it regardless was the first plan. But sealing lengthens values, and the upgrade's own pass starts a purge, so that could have taken a keeper past its quota.

**Tests.** `a_pass_takes_dead_values_out_of_old_files_that_have_no_room_to_be_converted`, in `store`.

**Cost.** Until the conversion has ended, each pass rewrites the old files that hold a dead value, at 64 MiB a second, and `erase` waits for that.
