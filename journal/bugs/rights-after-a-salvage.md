# OP14: `recover` gave withdrawn rights back

**How it showed.** A client lost its right to read, and later the cluster was lost. `recover` was given a keeper's `cluster.toml`, which is as old as that machine. In the new cluster the client could read again.

**Who found it.** A tester of the operator's tools.

**Cause.** All rights came from the file. The committed configuration is in the salvaged log, and was never read.

**Fix.** If any shard's salvaged log has a later version than the file, the `[[client]]` tables are taken from the latest, and `recover` says so.

**Test.** `TestRecoveringFromAnOldFileGivesNoRightsBack` fails without the fix.

A tester of this fix found that a cluster salvaged from an acceptor's file kept that file's mark, which turned off the guard against applying such a file. `recover` now drops the mark, and the same test checks that.

**Cost.** Edits to the clients of an old file are overridden. Make them in the new one.
