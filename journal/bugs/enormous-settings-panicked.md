# Enormous settings made nodes panic (TJ10)

**Who found it.** An independent check of keys, rights and the configuration saw it once. Each size and time of `[tuning]` was then tried at its largest.

**How it showed.** With `reserve_bytes = "15EiB"`, or a scrub of 500 billion years, a node panicked on an overflow.

**Cause.** Sizes and times had no upper bound.

**Fix.** They count as 64 PiB and 500 years at most.

**Test.** `an_enormous_size_or_time_can_still_be_added_to`.
