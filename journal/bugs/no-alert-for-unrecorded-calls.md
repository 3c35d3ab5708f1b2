# The alert was silent while calls went unrecorded (RV3)

**Who found it.** An independent review of the code.

**How it showed.** A full cluster dropped 184 calls from the trail, and `blindlog_unrecorded_calls_total` stayed at 0 until there was room.

**Cause.** The scribe raised the counter when it took events, and it took none while it was stuck on a page.

**Fix.** The recorder counts each drop at once, and the scribe passes that on four times a second while it stores.

**Test.** `a_flood_is_counted_and_crowds_out_no_other_client` reads the count before any event is taken. **Cost.** None.
