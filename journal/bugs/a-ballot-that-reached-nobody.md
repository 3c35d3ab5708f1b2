# A keeper whose campaign had reached nobody refused the lead

**Who found it.** An independent check of the core, by reading. The simulator then showed it.

**How it showed.** A standby was cut off just as it campaigned, so the leader stayed. A later transfer to that standby stopped all clients for 1.2 s. It also never took over from a leader that did worse. Nothing was lost.

**Cause.** It took the leader's ballot for a former one, since it knew of a higher: its own.

**Fix.** A ballot is also in force if five acceptors say that it is their promise, once a higher campaign has had the time to reach them (`Keeper::is_in_force`). Liars can at worst cause an election so.

**Test.** `no_client_notices_a_transfer_to_a_keeper_that_campaigned_in_vain` in the simulator.
