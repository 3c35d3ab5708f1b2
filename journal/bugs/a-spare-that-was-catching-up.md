# `status` counted a keeper that was catching up as a spare (TC7 = TA6)

**Who found it.** An independent check of the operator's tools, and one of moves.

**How it showed.** It said "2 keepers to spare" of two that had just been wiped, and counted a newcomer without room.

**Cause.** An empty store is whole, and in a short log it is not far behind.

**Fix.** No keeper counts that is catching up, or awaits room.

**Test.** `only_a_node_that_could_stand_in_is_a_spare`.
