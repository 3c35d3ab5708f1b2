# A keeper was chosen to lead while it still loaded request ids (K143)

**Who found it.** An independent check of the known limits.

**How it showed.** A keeper restarted and was given the lead at once. Writes with ids waited or were refused until it knew all ids, which [takes 18 s at 26 million](../request-ids.md#what-it-costs).

**Cause.** The ranking did not know of the loading. A standby also loaded only as it applied entries, so in a quiet shard it never finished.

**Fix.** A keeper goes on loading by itself. Until it is done, it ranks as one that is behind, and its state is `catching-up`. So it is not given a shard to even out the leaders, and is not ready.

**Tests.** `a_keeper_that_is_loading_goes_on_by_itself_and_leaves_the_lead_to_others` in `keeper-server`, and `a_keeper_says_that_it_is_loading_until_no_write_with_an_id_would_wait` in `records`.

**Cost.** A rolling restart that waits for `/ready` takes that much longer for each keeper. If all keepers start together, one must still lead while it loads.
