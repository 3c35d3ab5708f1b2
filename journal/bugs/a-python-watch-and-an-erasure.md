# A Python watch was never cancelled as compacted by an erasure (TB4)

**Who found it.** An independent check of the clients.

**How it showed.** Its whole call ended with FAILED_PRECONDITION, at every resumption.

**Cause.** Any cancellation with a reason was made the call's error.

**Fix.** One with a `compact_revision` is passed on.

**Test.** `a_cancellation_as_compacted_ends_no_call`, in `watch/library.rs`.
