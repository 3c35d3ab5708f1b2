# K107: a delete of over a quarter of all records could not be undone

**Who found it.** The journal [admitted it](../slips.md#how-much-history).

**How it showed.** With the default `history_bytes` and over 4 GiB deleted, the sweep at once took all but a quarter of the live bytes from the history.

**Cause.** The default was a part of the live bytes. A delete takes no new room, but counted against that as an overwrite does.

**Fix.** A row keeps the most that the present records have taken. By default the live bytes may be four thirds of that. At the peak this is the same quarter, and after a delete it has room for what was deleted.

**Test.** `by_default_a_delete_of_everything_can_be_undone_and_history_stays_bounded`.

**Cost.** After a store has shrunk for good, its history may still fill the former size, until `history_age`. Stores of over 3 GiB take one more lookup for each batch. It takes effect only at `upgrade`.

**Tiny values.** A delete's own version repeats its key. With nearly all records deleted, and values no longer than their keys, those took over a third of the peak, and the oldest part still went.
The history now has room for them too: as much again as was deleted, up to half of the live headers. So after a store of small records has shrunk for good, its history may fill twice the former size.
The test is `so_can_a_delete_of_records_that_are_little_more_than_their_keys`.
