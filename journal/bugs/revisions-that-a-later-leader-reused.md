# `recover` from old copies vouched for revisions that had gone to other writes (D10)

**How it showed.** Acceptors' folders were copied after a leader had died, and before the next was elected. `recover` from those copies said that it had salvaged every write up to revision 168, and that only clients with a later one must save again.
But the write that was acknowledged at 168 was missing, and another had that number. So it went in 5 salvages of 16.

**Who found it.** A tester of the operator's tools.

**Cause.** The copies ended in slots that the next leader dropped. Nothing in them can show that. `recover` named those revisions as perhaps never acknowledged, but not as perhaps displaced.

**Fix.** It now says that too, and that clients with any of those revisions must read their records again. The warning that a later leader has committed those slots is no longer hidden by the one about missing slots.

**Test.** `two_lying_folders_are_named_and_change_nothing_that_is_salvaged` requires the new sentence.
