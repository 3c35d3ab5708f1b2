# A keeper that met a full disk left a writer unanswered

**Who found it.** An independent check of the core, by reading. It was not staged on real processes.

**How it would show.** A write waits until its client's deadline, and the keeper never finishes its farewell.

**Cause.** A poll can answer a write after it has said `Stop`, if the leader's outcome was already on its way to itself. On a full disk the driver opens the store again at once, and drops the outputs that follow. The keeper has forgotten that write by then.

**Fix.** `Stop` is the last output, as `StartOver` already was (`Outbox::take`).

**Test.** `a_writer_is_answered_before_the_store_is_given_up` in `keeper`, and the mutant `stop-before-answers`.
