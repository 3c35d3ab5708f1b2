# A failed look for a file was taken for its absence

**Who found it.** An independent check of storage found the first row by reading. A search for the same mistake found the others. None was seen on a running cluster.

| if this failed | then |
|---|---|
| Both the read and the `stat` of a node's `directory` | It started without the committed revocations, and wrote over them. |
| The listing of its data folder | It forgot which life of the cluster it belongs to. |
| The second of two reads of a changed `cluster.toml` | It ignored that edit, such as a revocation by hand, until the next one. |
| The `stat` of a note in `begun/` | A cluster that had lost every disk could begin again as an empty one. |
| The listing of a shard's folder | Data with no stamp was stamped, and a log whose keyring was missing got a new one. |
| The `stat` of a stamp, or of a former keyring | The format was not raised, or a rotation left that keyring behind. |
| A look in `pki/`, in `bundles/`, or by `init` and `dev` | An authority, a waiting key or a cluster's file could be replaced, or a bundle left out. |

**Cause.** `Path::exists`, `Path::is_file` and `.ok()` give the same answer for "no such file" and for an I/O error.

**Fix.** `folders::if_present`, `exists` and `entries` keep the two apart, and each of those places now fails. A note in `begun/` that cannot be looked for counts as there. `cluster.toml` is parsed from the bytes that were compared.
Hints, such as the scrub's bookmark, may still be missed.

**Tests.** `a_node_does_not_start_without_a_directory_that_may_be_there` in `net`, and `a_failure_is_no_absence` in `folders`. The other rows have no test of their own.

**Cost.** None.
