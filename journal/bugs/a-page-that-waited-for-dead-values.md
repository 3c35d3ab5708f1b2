# A refill waited for a silent acceptor to send values that had died

**Who found it.** The simulator, in [two of 200,000 seeds](a-site-and-one-more-acceptor.md#checks).

**How it showed.** Every keeper was lost, and the new leader's reads waited for 60 election timeouts. A liar was silent. It was not seen on real processes.

**Cause.** Some values of a page were overwritten and released after it was asked for, so no honest acceptor had them. The page then waited 28 s, by default, for its last hope. Its other values, and all later pages, were not written meanwhile.
The seeds' `window_bytes` was too small for the reads to fetch them apart.

**Fix.** A page of the leader's sweep ends once none of the values that it lacks is missing from the store (`Pull::drop_needless`).

**Test.** `a_page_waits_for_no_value_that_has_died` in `keeper`. Both seeds failed without the fix, and passed with it.
