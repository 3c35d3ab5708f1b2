# An orderly stop during a merge of the index cost a refill

**How it showed.** The tables of a keeper's index had their mode changed. The keeper was stopped with SIGTERM near the end of its next merge. At the next start it
reported damage, emptied its store and refilled it. Nothing was lost.

**Who found it.** A tester of the fixes, by reading. It was then seen on real processes.

**Cause.** A merge is [doubted](misplaced-index-table.md#an-independent-attempt-to-break-it) if any table has been touched since it was last verified, however long ago.
A stop cannot wait for the comparison, which reads the whole merge again, and only the open files can show what the inputs were.

**Fix.** Tables that have been touched are verified before a merge begins. So only a touch during the merge itself raises a doubt.

**Tests.** In `store`, `a_table_that_was_touched_before_a_merge_makes_no_damage_of_a_stop`, with the mutant `doubt-an-earlier-touch`. The tests that replace a table
before a merge now meet the new check first, so `a_table_that_is_wrong_only_within_a_merge_is_damage` replaces one after it.

**Cost.** A `stat` for each table before each merge. A touch before a merge no longer costs a second read of its inputs and output.

**What it leaves.** A table that is touched during a merge, and a stop before that merge has been compared, still cost a refill. The keeper cannot then know what the merge read.
