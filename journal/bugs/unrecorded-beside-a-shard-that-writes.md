# Calls were only counted although the cluster could write (K110)

**Who found it.** An independent check of the admitted limits named the limit. These cases were found by reading.

**How it showed.** Past 32 MiB of waiting events, a busy client's calls were only counted once no page had been stored for five seconds.

**Cause.** That time was taken to mean that the cluster cannot write. It also passes while a leader turns pages away as busy, while one page waits for a dead shard, and while a keeper's own shards are down and others are not.

**Fix.** Calls are only counted if every shard is known to be full or leaderless, or has failed its last try for another reason than being busy. Until then the client is slowed.
A keeper that is short of memory for events also tries the shards that it does not hold. Saved writes [no longer wait in memory](a-saved-write-missing-from-the-trail.md) at all.

While no shard can write, reads go on, and the busiest are still only counted. To refuse them would take the records from a hospital because its disks are full.

**Test.** `the_log_is_stalled_only_once_every_shard_has_failed`. **Cost.** Such a client may wait for a timeout in each shard.
