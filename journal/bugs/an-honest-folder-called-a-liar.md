# `recover` called an honest folder a liar

**How it showed.** An independent reading of the fix for [torn truncations](../stranded-slot.md#torn-truncations) found it. An acceptor that crashes between storing an opening and
dropping the slots that it displaces keeps their fragments. `recover` said of such a folder "it lies: it holds 1 forged fragment". The records that it salvaged were right.

**Cause.** That fix made this state possible. A start cuts the disowned slots off, but `recover` took the folder to vouch for its whole log.

**Fix.** If the folder's opening does not expect its last share, it vouches only for the slots below its hard state's end.

**Test.** The case `keep_displaced_slots` of `two_lying_folders_are_named_and_change_nothing_that_is_salvaged` fails without the fix. The folders there are edited, and no crash was staged.

**Cost.** None.
