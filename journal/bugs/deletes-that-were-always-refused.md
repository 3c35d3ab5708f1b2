# Deletes with leases, or behind much history, were always refused (AP8, DK4, AP9, RE2)

**Found by** independent checks of the clients, of storage and of clients' records.

**How it showed.** `too many keys for one request` came for 200,000 keys with leases (AP8, DK4), and for ten keys behind a million deleted ones (AP9, RE2).

**Cause.** Looking up leases, and passing deleted keys, spent the command's work. The fallback to a large delete then had none left.

**Fix.** A delete is excused its leases' lookups. Deletes and comparisons ask the counts for the next record after 512 deleted keys in a row, and allow for keys that are not yet committed. The fallback gets work of its own.
It answers at once if the range is empty: a large delete of nothing takes no revision, and the next one would have been given its end.

**Tests.** In `records/deletion.rs`: `as_many_records_with_leases_go_at_one_revision_as_without`, `a_delete_skips_deleted_keys_but_none_that_is_not_yet_committed` and `a_delete_that_has_spent_its_work_goes_on_in_pieces`.

**Cost.** Thousands of records that lie scattered among over a million deleted keys go at several revisions. In a transaction, or with `prev_kv`, that delete is still refused.
