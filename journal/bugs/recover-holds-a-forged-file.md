# K148: `recover` held a forged file in memory

**Who found it.** An independent check of the known limits.

**How it showed.** A provider hands over a folder with files of up to 2 GiB, which may be holes. `recover` took that much memory for each that it searched. No answer was wrong.

**Cause.** A segment or a file of values that has no table was read whole, to search for its frames. A forged table or entry could claim as much.

**Fix.** Both searches go through one `Search`, which holds 16 MiB. No read of an untrusted folder returns over 160 MiB, which is more than any message that brought an entry.
A limit by `segment_bytes` would have refused honest folders from before a change of that setting.

**Tests.** `a_long_file_without_a_table_is_not_held_whole`, `the_size_of_the_window_changes_no_result` and `no_length_that_a_folder_claims_is_held_in_memory`.
