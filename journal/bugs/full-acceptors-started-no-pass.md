# An acceptor that garbage had filled stayed full

**Who found it.** An independent check of storage, by reading.

**How it showed.** In the simulator: one acceptor was low on space, and most records had been deleted and compacted. It stayed low, and so was no spare.

**Cause.** Only a low keeper, or the lack of five acceptors with room, started a pass. A log under `log_bytes_floor` is not cleaned otherwise.

**Fix.** Any low acceptor gets a pass, while the garbage is over a quarter of the live headers. It costs no history and stops no put.

**Test.** `an_acceptor_that_garbage_makes_low_has_it_cleaned`.

**Cost.** A liar can feign this, and have up to four bytes of headers rewritten for each that dies.
