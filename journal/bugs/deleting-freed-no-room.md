# DK2: puts stayed refused after every record was deleted

**Who found it.** An independent check of storage.

**How it showed.** Four shards under a quota of 200 MiB had no record left, and a log of 204 MiB.

**Cause.** Only closed files of values are compacted, and only a further put closed the open one. By reading, a log of headers under a quarter of a segment was never cleaned either.

**Fix.** A node that is low closes its open file once dead values take 1/256 of a full file, or more than the live ones. A pass for space is weighed against half of the log, if that is less than a segment.

**Tests.** `a_low_disk_frees_the_dead_fragments_of_its_open_file` in `acceptor`, and `a_low_disk_has_a_log_cleaned_that_is_smaller_than_a_segment` in `store`.

**Cost.** A low disk gets smaller files, which compaction merges.
