# `audit` listed a paused keeper's writes twice (TN1)

**Who found it.** An independent check against the promises. It came with the witnessed writes, after 0.2.0.

**How it showed.** A keeper was paused with writes in flight while the others saved 500,000 more. Each of its writes was listed as `ok` and again as `unknown`.

**Cause.** The command remembered the last 500,000 witnessed calls of all keepers together, and that keeper's own events came later.

**Fix.** It remembers that many for each keeper.

**Test.** `a_paused_keepers_call_is_remembered_however_busy_the_others_are`.
