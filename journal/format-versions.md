# Telling a later format from damage

## The problem

Every node mends itself: a keeper erases a store that it cannot read, and an acceptor drops shares
that do not decode. After a downgrade, that would destroy sound data. We read each decoder, to see
what it would do with a later format.

| format | its version | what would have happened |
|---|---|---|
| Messages | In the hello, which is JSON | Refused |
| Segments | In each file's name | Refused; but a keeper reads its index first, and erases them if that fails |
| Ledger | In each copy, under the checksum | Refused, though no test showed it |
| An acceptor's shares | The ledger's | Taken for damage, if both ledgers were lost |
| Batches | Their first byte | The keeper stops |
| A keeper's entries and index | None | **Taken for damage: the whole store is erased** |
| Records' rows | None | Taken for damage, or misread |
| `cluster.toml` | None | A complaint about some unknown key |

## The choice

A version inside each would not have been enough. The index's files belong to a library, and rot in
a version number must not stop a node that could have mended itself.

So each data folder has one stamp, which `serve` and `recover` check before they open anything. It
is an empty file, and its *name* holds the version, as a segment's does: rot cannot change it, and a
full disk has room for it. A folder without one was stamped at first, and is
[now refused if it holds data](bugs/a-folder-without-its-stamp.md).

Rows travel between keepers and through shares, where there is no folder, so they fall under the
batch's version. A test pins their bytes, as `golden.txt` does for shares. Nothing pins the messages
or the index: raising those versions is up to whoever changes them.
