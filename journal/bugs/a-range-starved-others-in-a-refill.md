# CO3: in a refill, one large range made other requests fail

**Who found it.** An independent check of the core.

**How it showed.** A new leader served while it refilled at 200 Mbit/s. One client read 230 MB. Ten of ten reads of one record then failed, and so did ten puts with `prev_kv`.

**Cause.** Wanted values formed one queue, oldest first, and a range entered all of its values at once. Two such ranges could also take all of the queue's memory.

**Fix.** `store/demand.rs` is a fair queue. A value's turn is the queue's front plus the bytes before it in its own request. A value that two requests want takes the earlier turn.
The first 8 MiB of each request may also use a reserve of memory.

**Test.** `a_small_request_does_not_wait_for_the_values_of_a_large_range` in `keeper`.

**Cost.** Up to 64 MiB more for each shard that refills. Large ranges that overlap in time now end together, where the first used to end sooner.
