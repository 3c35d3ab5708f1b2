# `apply` committed a higher `inherited_slots` (TJ2)

**Who found it.** An independent check of keys, rights and the configuration.

**How it showed.** Once every keeper had restarted with it, nothing was served, and `status` called for `recover`.

**Cause.** Keepers wait for all slots below that number, and it was not among the settings that are fixed.

**Fix.** Raising it is refused. It may be lowered, to undo what 0.2.0 has committed.

**Test.** `what_shares_depend_on_is_fixed_and_the_layout_must_be_sound`.

**TL10.** A second check restarted the keepers with the refused file, with the same result. A keeper now goes by the committed number once it knows one: `a_higher_inherited_slot_is_refused_and_stops_no_keeper`.
A keeper that has stored no configuration yet can only go by its file. The test first waited for too little, and met that case.
