# A folder without its stamp was taken for the present format (O5)

**How it showed.** The stamps were removed from folders that 8c47cc8 had written, and b95d0c9 was started on them. Each acceptor wrote a v7 stamp and only then refused its hard state,
so neither build would start there. Each keeper wrote a v7 stamp and ran, though its rows had changed their meaning. Nothing was seen to be lost.

**Who found it.** A tester of the fixes to `paxos`.

**Cause.** A folder without a stamp was judged by the names of its files, and those are the same from v5 to v7.

**Fix.** A node stamps only a folder that has no log or hard state of its shards. Any other is refused and left unchanged, and the error names the stamp that this release would have written.
The contents cannot stand in for it: a keeper's rows carry no version, v5 and v6 had the same version of the hard state, and neither records the charter.
A node syncs its stamp before it writes anything else, so no crash leaves such a folder.

**Test.** `a_folder_with_data_and_no_stamp_is_refused_until_the_stamp_is_back`.

**Cost.** A node that has lost only its stamp no longer starts by itself. The operator puts the file back, or empties the folder. No format changed.
