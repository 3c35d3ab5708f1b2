# TG3: the scrub never found rot in a keeper's index

**Who found it.** An independent check of storage.

**How it showed.** Bytes rotted in a standby's index. Many passes reported nothing, and a client's read met the rot first.

**Cause.** The scrub read only the log and the values.

**Fix** (`store/src/index/scrub.rs`). Each pass begins with the tables of the last checkpoint, read from the device and paid for from the same pace. `scrub_time` now covers the index's bytes too.
A failed read is damage only if it shows a bad sector. Otherwise that table waits for the next pass, since a keeper with a damaged index starts over.

The bookmark has no place for the index, and release 0.2.0 must still read it. So a restart during that part of a pass skips the rest of it, and each pass takes the tables in a new order.
The manifests are not read: a checkpoint replaces the young tree's, and a start checks both.

**Test.** `index::the_scrub_finds_rot_anywhere_in_a_table`, in `store`. The mutant is `index-unscrubbed`.

**Cost.** A pass is longer by the size of the index. No format changed.
