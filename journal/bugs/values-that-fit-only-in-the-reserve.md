# UD4: values that fit only in the reserve cost the history

**Who found it.** An independent check of [the fix for UB2](a-refill-of-several-shards.md).

**How it shows.** All keepers come back empty on disks of 44 MiB, with a reserve of 16. With 60 MB of values the history stays. With 30 MB it is gone in 7 s, though no client writes. No present record is lost.

**Cause.** `Reader::lacks_room_for_values` counts 15/16 of the reserve as room. So the refill runs to its end, every keeper is then low, and a shortage at all keepers drops history.

**Test.** `values_that_fit_only_in_the_reserve_cost_no_history` in the simulator is expected to fail.

## An attempt that was not kept

It took about 30 lines:

- `lacks_room_for_values` counted only the room above the reserve. A repair of at most 1/16 of the reserve could still take it, or a low disk could not mend a damaged value.
- The score's `takes_reads` kept the old measure, and `takes_puts` took the new one. So a keeper that could hold the values with its reserve still ranked above one that could not.
- A standby could still take the reserve beside a keeper that was whole and low. Without that, the simulator showed that a wiped standby of a full cluster never became whole on an equal disk.

The simulator's scripts all passed, with both expected failures as ordinary tests. On real processes this bug did not show in two runs, one without the third part, and nor did UB2 or TV1. TV3 did not in the one run that ended, which was without it.
But [UC2 still lost history](the-first-shards-take-the-reserve.md#an-attempt-that-was-not-kept).

Of ten scenarios of keepers without room, six passed. Two timed out as their clusters started, on a machine with a load of over 700, and two were stopped unfinished.
So it was not shown to be safe, and it changes who leads. It also has a cost: a full cluster whose keepers all come back empty on equal disks stays short of values until a disk grows, or deletes and a Compact make room.
It is still the likely cure for this bug.
