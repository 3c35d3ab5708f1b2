# A purge left erased values on a keeper's disk after a failed read

**Who found it.** An independent check of storage, by reading.

**How it showed.** With `shamir`, or with files of format v8, `erase` could give its all-clear while a keeper's file still held an erased value. It was reproduced in the crate's tests, not on real processes.

**Cause.** A purge marks a file's dead values, and has it rewritten if it has any. If the table could not be read for the marking, and could a moment later, the file seemed to have none, or was rewritten with them.
The same happened if the table rotted between the two steps, since a rebuilt table has no marks.

**Fix.** Either event is noted, and a purge that ends with such a note goes through the files again. A closed file that has no sound table is always rewritten, since the search for its frames may have passed over one.

**Tests.** `values/tests/purge.rs` fails each read of a purge in turn, and rots a table under it. The mutant is `purge-without-a-second-look`.

**Cost.** After such a fault, one more look at each file's table. A file that a crash left without a table is rewritten by the next purge.
