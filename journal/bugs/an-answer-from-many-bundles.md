# A small answer was not repeated if its records came from many bundles (TB7)

**Who found it.** An independent check of the clients.

**How it showed.** ALREADY_EXISTS after 2.6 s, for 300 records.

**Cause.** A stub had only the revision, so each was scanned, and that passed a write's limit of work.

**Fix.** It has the change's number too, in a field that 0.2.0 ignores. A stub without it is still found by the scan.

**Test.** `a_repeated_answer_costs_no_scan_of_the_bundles_that_its_records_came_in`.

**Cost.** A write with an id looks up each record that it returns once more. A kept answer may have 20 KiB, not 16.
