# K15: clients waited for a new leader's whole refill

**Who found it.** [Serving first](../serve-first.md#what-stayed) left it. An independent check of the admitted faults showed it on real processes.

**How it showed.** Both sites were lost, and one of the five acceptors left had missed one value behind the trim point. Clients got `no leader` for 97 s, until all 201 values were back.

**Cause.** That acceptor votes only once it is backfilled, from the leader's own files. The refill goes in the order of addresses, and a gap holds the newest values.

**Fix.** While the leader lacks a current quorum, its sweep ends, and the next begins at the latest gap that has missing values (`term/value_rebuilder.rs`). Each acceptor can cause that only once. The same case now serves after 8 s.

**What stays.** Clients still wait for the values in the gap itself, and for the census and one pass over the index, which give their keys.
A backfill says that these are all the values, and the index is [not believed](misplaced-index-table.md) before the census. `the_gap_of_an_acceptor_that_clients_need_is_filled_during_the_census` shows that wait, and is expected to fail.

**Test.** `a_leader_without_values_first_fills_the_gap_of_an_acceptor_that_it_needs` in the simulator.

**Cost.** One more pass over the index for each such acceptor.
