# The `appointments` example could keep several diaries

**How it showed.** It was not seen in a run. Each keeper used the first shard that it held. Keepers that hold different shards would have booked one time twice.

**Who found it.** A reading of the example.

**Cause.** The example has no rule that picks a shard, and did not check that there is only one.

**Fix.** It refuses a cluster of several shards, and says why.

**Test.** `a_cluster_of_several_shards_is_refused` fails without the fix.

**Cost.** None.
