# UD4: values that fit only in the reserve cost the history

**Who found it.** An independent check of [the fix for UB2](a-refill-of-several-shards.md).

**How it shows.** All keepers come back empty on disks of 44 MiB, with a reserve of 16. With 60 MB of values the history stays. With 30 MB it is gone in 7 s, though no client writes. No present record is lost.

**Cause.** `Reader::lacks_room_for_values` counts 15/16 of the reserve as room. So the refill runs to its end, every keeper is then low, and a shortage at all keepers drops history.

**Test.** `values_that_fit_only_in_the_reserve_cost_no_history` in the simulator is expected to fail.
