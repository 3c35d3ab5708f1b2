# Of two copies of a value, a release could keep the damaged one

**Who found it.** An independent check of large values, by reading.

**How it showed.** In a test of `values`: after a restart, a release marked the sound copy as dead and kept the rotten one. The node then lacked the value until another repair.

**Cause.** It kept the copy in the newer file, unread. A repair may go to an older file, and a restart forgets which copy was damaged.

**Fix.** The older copies go only once the newest has been read from the device.

**Test.** `of_two_copies_a_release_keeps_the_newer_only_if_it_is_sound`.

**Cost.** One read of each value that has two copies. After a crash in a compaction that is about one file.
