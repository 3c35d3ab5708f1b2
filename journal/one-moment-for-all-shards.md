# One moment for all shards

**Problem.** A program puts an index entry, waits for the answer, and then puts the record in another shard. After a disaster, `restore` took all that the backup had of each shard, so records came back without their entries.

What is wanted is a cut that respects real time: with any write comes every write that was acknowledged before that one was sent.

## Options

| option | verdict |
|---|---|
| Cut at the backup's end, as `--at` did | Not enough. A change's date is its arrival at the backup, or the end of its leader's second. If one shard's watch is late, its earlier write gets the later date. The seeded test fails with this (mutant `restore-parts-a-second`). |
| Sample all shards' revisions at once | Right only if the samples lie closer together than one write takes. Under load they do not. |
| Hold writes for a moment in all shards | Needs no clocks, but a backup would then delay clients. |
| Dates in milliseconds in each version | Exact at any time, but it is a new row format, costs the write path, and does nothing for existing backups. |
| Always cut at a whole second | Exact by the leaders' clocks, but it gives up as much as a second even for one patient on a quiet cluster. |
| **Cut at the time if that parts no two shards' changes of one second, else at the whole second** | Chosen. It reads the indexes of about one second of packs. |

All of these that use dates assume that the keepers' clocks differ by less than a write takes.

## A run that ends must lose nothing

A nightly run promises all that was acknowledged before it began. Cutting at the whole second before its end would break that. So the writer goes on until it covers the whole second after its last change, or until no change is dated after its end. That adds at most about a second and a pack's half second under load, and one sample on a quiet cluster.

Runs of 0.3.0 did not wait. An entry therefore has a new last field, `is_end_common`, which 0.3.0 ignores. Without it, a finished run is restored whole as before, with a note. A follower of 0.3.0 that was killed had promised nothing, and gets the common moment.

If the dates are over two seconds ahead of the clocks, or a stop runs out of time, the writer does not wait and clears the field.

## Found on the way

- A scan's changes are restored whatever their dates. They count as included when the second is judged.
- In the first second of a span there may be no whole second to go back to. `restore` says so.
- A killed follower loses up to a second more than before. `--all-writes` takes it.

With four shards, WAN delays and 40 clients, on a crowded machine, 1,829 patients were restored and none lacked its entry.
