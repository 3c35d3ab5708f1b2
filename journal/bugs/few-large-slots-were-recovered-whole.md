# CO2: a log of a few large transactions served nothing until every value was back

**Who found it.** An independent check of the core.

**How it showed.** Every keeper's disk was lost, with 300 MB in 15 transactions. Behind 300 Mbit/s, calls failed for 27 to 42 s, while the keeper received three to five times the data.

**Causes.**

1. Recovery left values for later only if the keeper was over `window_slots / 16` slots behind. So up to 256 slots of any size came whole, from all seven acceptors.
2. The first fetch left with the first promise, before anything was known to be committed, and so asked for values too. The answers to the next round, which settle that, queued behind 47 MB of shares.
   The sessions ran out, and each new one began in the same way.

**Fix.** A keeper that is empty or not whole leaves out the values of every slot that is known to be committed, and fetches nothing until it knows the log's life. A whole keeper does the same once it has rebuilt `window_bytes` of entries.
In four runs of four, the case served after 2.4 to 2.5 s and 60 to 64 MB.

**A wrong guess.** We took the first cause for the only one. Half of the runs still took 10 to 16 s.

**What stays.** Slots that are not known to be committed come whole, since they are proposed again.

**Tests.** `a_log_of_a_few_large_slots_is_served_before_its_values_are_back`, `no_committed_slot_comes_whole_to_an_empty_keeper` and `a_whole_keeper_that_is_far_behind_serves_before_the_values_that_it_missed_are_back` in the simulator.
The model and the seeds ran on one build with [K136](a-site-and-one-more-acceptor.md#checks).

**Cost.** Such a keeper's recovery takes a round trip more. It is whole a little later, since its values come by the refill, and that takes a pass over its index.

The fuzzer's scene with values then no longer got any share with its fragments, which a test requires. Its uncommitted slots now include one with a value.
