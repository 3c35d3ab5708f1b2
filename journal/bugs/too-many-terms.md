# An opening that grew with every term, and a copy without its values

Both were suspected from reading. The simulator shows each, and neither was staged on real processes.

**Who found it.** An independent search for bugs in 0acf3d4 suspected both.

## Too many terms

**How it showed.** An opening lists every term that has a slot in the log, and a short log is never trimmed. After about 116,000 terms a promise would pass its limit of 2 MiB, and no leader could
be elected. The script shows the growth over twenty terms, and not that end.

**Fix.** With slots of more than 4,096 terms in the log, the leader begins a pass over the headers, which trims them.

**Test.** `a_log_of_too_many_terms_is_trimmed_however_short_it_is`, with a limit of 8. The mutant is `terms-without-end`.

**Cost.** One pass for each 4,096 elections, at most. A pass needs a leader that serves, so terms that commit their first slot and never serve still add up.

## A copy without its values

**How it showed.** `Log::overwrite` keeps an entry of the same dealing, even if that lacks values and the new one has them. Such an entry could get there in one way: a candidate is sent a copy of a
committed slot whose sender has lost a value, keeps it as a standby, and appends it to its log uncommitted. By reading, it could not deal that slot again if it then led.

**Fix.** A standby appends a copy uncommitted only if it has all its values.

**Test.** `a_copy_that_lacks_a_value_does_not_join_the_log_uncommitted`, which hands a standby such a copy. The mutant is `log-a-copy-without-values`.

**Cost.** A standby parses each batch's preamble once more.
