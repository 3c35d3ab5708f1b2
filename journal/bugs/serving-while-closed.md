# `status --json` said `serving` of a closed cluster (UP11)

**Who found it.** An independent check of the operator's tools.

**How it showed.** During an import every request was refused, and `serving` was true.

**Cause.** Only the verdict's sentence looked at the load.

**Fix.** `Survey::serves_clients` decides for the cluster, each shard and the gauge. `/ready` fails too.

**Test.** `a_cluster_that_is_closed_for_a_load_is_not_serving`.

**Cost.** The alert on `blindlog_serving` fires during an import or a restore.
