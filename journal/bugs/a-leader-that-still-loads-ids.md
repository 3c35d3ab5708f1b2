# K143: a leader that still loads request ids (open)

**Who found it.** An independent check of the known limits.

**How it shows.** A keeper restarts and is chosen to lead at once. Writes with ids wait or are refused until it knows all ids, which [takes 18 s at 26 million](../request-ids.md#what-it-costs). No answer is wrong.

**Cause.** The ranking does not know of the loading.

**Why it is open.** No fix was tried. A standby loads only as it applies entries, so in an idle shard it would rank as unready for ever. It must first load by itself.

**Test.** `a_leader_that_has_just_started_keeps_no_write_with_an_id_waiting`, in `records`, is expected to fail.
