# Coming back from the backup alone

## The problem

A test already restored every record after all machines were lost. But it used generated clusters, and asked only for the records. The drill begins at `init`, with a client
of its own, and deletes the administrator's folder too (`verify/scenarios/drill_test.go`, with one shard, and with three into two). Preparing it, and an independent check, showed what else went with the machines:

- The audit trail.
- `cluster.toml`: 300 clinics' rights, the tuning and the number of shards.
- The list of erasures, so that an older backup could bring a patient back into the new cluster.

And one restore was wrong: a time between two pieces of a large delete brought back half of its range.

## The trail

| option | why not |
|---|---|
| Export JSON lines | Twenty times the bytes, and `audit` could not search them after a restore. |
| Objects of their own, outside the generations | Never copied twice, but six years are some 100 million small objects, which need their own chain and pruning. |
| **Pages as rows of ordinary packs** | Chosen. Sealing, verifying and pruning come for nothing. Each full copy takes the whole trail again, up to a quarter more bytes. |

The loop that samples a shard's revision copies new pages first, so a backup cannot reach a time without them. A restore loads them last, since their room grows with the records.
It loads all of them, whatever `--at` says: going back to before a mistake must not hide who made it. For the same reason `--at` passes over a damaged pack of the trail, and names it.

- Recording each copy as a search would have made a page every four seconds for ever. It is recorded once for each connection.
- A transaction of 10,000 long keys made a page too large for a load's message. Such an event is now recorded in parts.
- The new cluster's first pages are newer than the restored ones. So `--since` cannot bisect those, and walks their heads, and `audit_start_seconds` shows the restore.
- A restore that is interrupted in this last phase loads pages twice. Searches drop the twins, but they take room.

`cluster.toml` is one more pack, in each generation and whenever the file changes. The format went to 2, and its fixture was made again; format 1 was never released.

## A large delete

Its range is frozen from its first piece to its last. So a restore may count all of it from the first, if it knows the range.

| how the backup learns it | why not |
|---|---|
| In the list of erasures, which it polls | The pieces can arrive first, and a restore without `--at` takes all that has arrived. |
| In each deleted version | A bound of 32 KB for each key. In only one version of each piece, an erasure could remove it. |
| **As one more event of its watch, from the row that holds the range** | Chosen. If the sweep has taken that row, the watch counts as compacted. |

The first version gave that event no date, so it took the date of the change before it. On a quiet shard, a restore to *before* the delete then lacked the range. The model
dates its own events, and the test on processes accepted all or none, so neither saw it. An independent check found it by reading, and also that an erasure which had reached only some shards must not be handed down.
