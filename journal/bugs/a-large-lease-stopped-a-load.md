# One large lease stopped a restore or an import (BK8, US10, LD10)

**Found by** independent checks of the backups, of plain use and of earlier leads.

**How it showed.** A lease had 70,000 keys over four shards. Every restore into one shard failed, and the cluster stayed closed.

**Cause.** A load applied the limit for a client's put.

**Fix.** A load passes the limit, and such a lease's keys are deleted in pieces.

**Test.** `a_load_brings_a_lease_of_any_size_and_it_ends_in_pieces`.

**Cost.** Those keys go over several revisions. The new cluster must have protocol 13.
