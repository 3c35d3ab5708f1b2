# A restored or recovered cluster used revisions again (DF2)

**Who found it.** An independent check of the defaults.

**How it showed.** A feed that kept its revision missed five writes with no error, and a guard on a lost version overwrote a newer write.

**Cause.** The new cluster went on from the last revision that was left.

**Fix.** It goes on from the time in microseconds. A fixed leap would give two restores of one backup the same numbers. `recover` first compacted all history too, which threw away salvaged versions. It now stores the leap: only reads within it, and watches from before its end, are answered as compacted.

**Test.** `TestARestoredClusterUsesNoRevisionOfAnEarlierOne`, `three_folders_become_a_new_cluster_with_the_same_records_and_revisions`. **Cost.** Revisions take eight bytes where they took up to five. They stay below 2^53 until the year 2255. Salvaged history can be read, but not watched.
