# One failed read cleared a liar (TG4)

**Who found it.** An independent check of the core and its disks.

**How it showed.** A keeper could not read `liars.json` once at its start. It then named nobody, and counted two spares.

**Cause.** Any error counted as an empty list.

**Fix.** The read is repeated until it works, and the file is not written before that.

**Test.** `a_file_that_could_not_be_read_is_read_later_and_loses_no_liar`.
