# K15: clients waited for a new leader's whole refill

**Who found it.** [Serving first](../serve-first.md#what-stayed) left it. An independent check of the admitted faults showed it on real processes.

**How it showed.** Both sites were lost, and one of the five acceptors left had missed one value behind the trim point. Clients got `no leader` for 97 s, until all 201 values were back.

**Cause.** That acceptor votes only once it is backfilled, from the leader's own files. The refill goes in the order of addresses, and a gap holds the newest values.

**Fix.** While the leader lacks a current quorum, its sweep ends, and the next begins at the latest gap that has missing values (`term/value_rebuilder.rs`). Each acceptor can cause that only once. The same case now serves after 8 s.

**What stays.** Clients still wait for the values in the gap itself, and for the census and one pass over the index, which give their keys.
`the_gap_of_an_acceptor_that_clients_need_is_filled_during_the_census` shows that wait, and is expected to fail. It first requires service during the census with a sixth acceptor.

It takes keepers without a saved list of live values: new ones, or ones that were low on space. A store with under `segment_bytes` of headers saves none either, but its census is short.
With the list, a restart of all keepers is served during the census (`a_saved_list_fills_the_gap_of_an_acceptor_that_clients_need_during_the_census`).

**Why it stays.** The acceptor must have the gap's live values before it votes, and a backfill says that these are all. The gap's headers are trimmed, and any row may name one of its values.
So without a list, every row must be read first, and the census is that one reading.

**An attempt, taken back.** We had the backfill count its own gap, beside the census: one scan of a snapshot, which kept only the gap's values and compared all rows with the log's totals.
The expected failure then passed, but only because the simulator slows the census's lane and not that job. On a real store of a million values the scan took 0.82 to 0.90 s of CPU, and the whole census 1.10 to 1.13 s.
So it would save a quarter of the wait at best, while the census runs beside it. It would also hold one snapshot for minutes, which the census takes care not to do. And a new keeper learns that it lacks values only from the census, so it would gain nothing.

Two other ways were weighed, and not built:

- A vote in spite of the gap breaks the rule that a node catches up before it votes.
- A new keeper could count while it replays the log, which reads every row too. That shortens the wait, which still grows with the store. Cleaning would then trust a second way of making the list.

**Test.** `a_leader_without_values_first_fills_the_gap_of_an_acceptor_that_it_needs` in the simulator.

**Cost.** One more pass over the index for each such acceptor.
