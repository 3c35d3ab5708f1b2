# K185: an import could be refused, and delays small writes

**Who found it.** [An independent check](../promise-check-6.md#changed-tests) of the tests that changed with the one queue.

**How it showed.** An import was refused although its last write would have been saved after 3 s of a deadline of 5. Beside an import, a write of 22 ms takes over 45, which the old test forbade.

**Cause.** A bulk write waited for only half its deadline, so that a connection which does not slow down is soon told. That also hit one which had.

**Fix.** After half its deadline a write goes on waiting if its connection was answered within the last quarter, and has hardly more writes than at the first quarter. It stops when twice the time of an offer, and 200 ms, are left.

**Tests.** `an_import_that_fits_its_deadline_is_never_refused`, and `a_connection_that_does_not_slow_down_is_refused_after_half_its_deadline`.

**Cost.** A write that is offered so late can end with its deadline, and not with a refusal, if the keeper slows just then.

## What is still open

A small write now [passes an import in every queue](a-small-write-behind-an-heirs-backlog.md). But it commits behind the leader's window, which aims at 50 ms over the quickest commit.
For credit, [an aim of 20 ms](../past-saturation.md#what-was-tried) took a wait for a core for a queue, and got thousands of writes refused. The log has one order, so nothing can pass what the window holds.
`an_import_delays_a_small_write_by_one_round_trip_at_most` has the old figures, and is expected to fail.

We tried 20 ms for the window alone. In the simulator, with each node running 3 ms in 18, it saved 14,350 and 14,600 of 15,000 writes in 3 s, where 50 ms saved 14,700 twice.
On four crowded cores at 12,000 writes a second, either build refused thousands in one run of two. That shows neither harm nor safety at the peak, so it was taken back.
