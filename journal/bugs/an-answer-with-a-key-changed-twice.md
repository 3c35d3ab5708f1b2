# An answer was not repeated if one revision changed its record twice (TB8)

**Who found it.** An independent check of the clients.

**How it showed.** ALREADY_EXISTS after an open-ended delete and a put of the same key.

**Cause.** The key's first change was taken, which was the delete.

**Fix.** Its put is taken, also if the same revision deleted it afterwards.

**Test.** `an_answer_is_repeated_though_one_revision_changed_its_record_twice`.
