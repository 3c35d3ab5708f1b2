# A put that was given up brought a revoked lease back (RV9)

**Found by** an independent check of the code.

**How it showed.** A keeper was paused during the first put under a lease in another shard, and the lease was revoked. Later puts and locks there succeeded.

**Cause.** The copy was made from the home's earlier answer. The second question, which would have ended it, was dropped with the call.

**Fix.** A copy is made in doubt, with a ticket, before the home is asked. It ignores word without its present ticket.

**Test.** `leases_in_shards.rs`, with the mutants `late-word-makes-a-copy` and `copy-believes-late-word`.

**Cost.** It takes effect at `upgrade`.
