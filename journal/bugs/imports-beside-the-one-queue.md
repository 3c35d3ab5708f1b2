# K185: an import can be refused, and delays small writes (open)

**Who found it.** [An independent check](../promise-check-6.md#changed-tests) of the tests that changed with the one queue.

**How it shows.** An import is refused although its last write would be saved after 3 s of a deadline of 5. Beside an import, a write of 22 ms takes over 45, which the old test forbade.

**Cause.** A bulk write waits for only half its deadline, so that a refusal comes in time. And the budget aims at 50 ms over the quickest commit, since [shorter aims](../past-saturation.md#what-was-tried) took a wait for a core for a queue.

**Tests.** `an_import_that_fits_its_deadline_is_never_refused` and `an_import_delays_a_small_write_by_one_round_trip_at_most`, which has the old figures. Both are expected to fail. No fix was tried.
