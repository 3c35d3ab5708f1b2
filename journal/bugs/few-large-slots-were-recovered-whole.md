# CO2: a log of a few large transactions served nothing until every value was back

**Who found it.** An independent check of the core.

**How it showed.** Every keeper's disk was lost, with 300 MB in 15 transactions. Behind 300 Mbit/s, calls failed for 27 to 42 s, while the keeper received three to five times the data.

**Cause.** Recovery left values for later only if the keeper was over `window_slots / 16` slots behind. So up to 256 slots of any size came whole, from all seven acceptors.

**Fix.** That threshold is gone. A keeper that is empty, or not whole, leaves out the values of every slot that is known to be committed. The simulator's seeds with a window of 1 or 4 slots already ran that way.
That is only a part of it. Of four runs of the same case, two served within 5 s and 150 MB. The other two took 15 and 16 s, and over 500 MB, which was not traced.

**What stays.** Recovery's first page still comes whole, and so do the slots that are not known to be committed. A keeper that is whole and behind still fetches all that it missed before it serves.

**Test.** `a_log_of_a_few_large_slots_is_served_before_its_values_are_back` in the simulator.

**Cost.** After a short log, a new keeper is whole a little later, since its values now come by the refill.
