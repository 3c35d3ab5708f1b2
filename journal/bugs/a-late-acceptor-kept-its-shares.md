# A replaced acceptor that returned late kept its shares (VA7)

**Found by** an independent check of stored values.

**How it showed.** An acceptor was replaced while it was down. It returned after a `redeal` and another commit, and never erased its fragments.

**Cause.** Keepers find former acceptors in the history of placements, which dropped each once it no longer counted for the secrecy rule.

**Fix.** From protocol 13 on the history keeps the last eight such placements, marked so that the rule ignores them. Waiting for each to confirm would need a commit that nobody asked for, and most never return.

**Tests.** `the_last_acceptors_to_leave_are_told_so_even_once_they_no_longer_count`.

**Cost.** Keepers go on dialling up to eight former addresses.
