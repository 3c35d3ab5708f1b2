# RC2: a client's bytes passed for other records' values, and were sent on

**How it showed.** In a test of the store. A client saved a value full of look-alike frames, and deleted it.
A standby fetched missing values into that recycled file, and restarted. It then counted itself whole with
four false values, and handed them to other keepers and to the backfill of acceptors.

**Who found it.** An independent search for bugs in 0acf3d4.

**Cause.** The frames' checksums could be guessed. And while clients' reads compared a value's key with its
header, the paths between nodes did not, because the header has often been trimmed.

**Fix.** The [salt](a-clients-bytes-replayed-as-an-entry.md) keeps such frames out. A value of another history
can still arrive by accident, in a file that is restored by itself. So the list of live values now holds the
32-bit fingerprint of each key, from the census and from the headers after it. Serving a keeper, backfilling,
taking a missing value and the scrub all compare it, and an entry is applied only with the values that its header names.
A keeper that finds a false value in its files drops them from that slot on, and starts over.

**Tests.** `crates/storage/store/tests/store/planted.rs` and `false_values.rs`. The mutants are `serve-values-unchecked`,
`backfill-unchecked`, `take-any-value`, `apply-any-value` and `scrub-no-keys`.

**Cost.** A keeper needs 4 bytes more memory for each live value: 1 GB for 2 TB of 8 KB records. Until its census
ends after a start, it sends no value whose header is trimmed; the asker turns to another keeper or to the acceptors.
Building the list in the census takes longer: 17.7 s of CPU instead of 10.4 s for 8 million values in random order, in one run on a busy machine.

**An independent attempt to break it.** By reading only: each path that serves, takes or backfills a value, also before the census. All check the key. The header that they
check it against could itself be [another log's](misplaced-index-table.md#an-independent-attempt-to-break-it), which is now noticed.
