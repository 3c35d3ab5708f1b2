# With many shards, the default audit trail alone filled the quota (DK9)

**Who found it.** An independent check of the storage.

**How it showed.** A cluster of 32 shards without any record refused puts for lack of space.

**Cause.** Each shard could take a sixteenth of the quota, which is the machine's. A quota that only a node set was ignored.

**Fix.** The shards of a machine share a quarter of its quota, and the tightest node decides.

**Test.** `the_trails_of_a_machines_shards_fit_its_quota`. **Cost.** With over four shards on a machine, and under 1 GB of quota for each, the default trail is shorter than in 0.2.0.
