# K148: `recover` holds a forged file in memory (open)

**Who found it.** An independent check of the known limits.

**How it shows.** A provider hands over a folder with files of up to 2 GiB, which may be holes. `recover` takes that much memory for each that it searches. No answer is wrong.

**Cause.** A segment or a file of values that has no table is read whole, to search for its frames.

**Why it is open.** No fix was tried. Both searches must work in windows, and one entry may itself be 1 GiB. A limit by `segment_bytes` would refuse honest folders from before a change of that setting.

**Test.** `a_long_file_without_a_table_is_not_held_whole`, in `segments`, is expected to fail.
