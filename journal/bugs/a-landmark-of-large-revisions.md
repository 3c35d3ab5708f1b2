# Reading a landmark again took unbounded memory

**Who found it.** An independent check of the fixes to backups, by reading.

**How it showed.** `backup` and `import` held the source's last hundred revisions at once. Each may have 32 MiB, in each shard.

**Cause.** They were gathered before all but the last 8 MiB were dropped.

**Fix.** They are read 8 MiB at a time, and dropped as later ones come.

**Test.** `a_replay_holds_only_what_a_landmark_takes`. **Cost.** A new watch for each 8 MiB.
