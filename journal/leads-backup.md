# Leads on backups, restores, imports, erasure and the audit trail

| lead | outcome |
|---|---|
| On a low disk, saved deletes are missing from `audit` and backups | [Fixed](bugs/no-backup-of-full-disks.md). |
| An unfinished large delete stops `restore --prefix` | [Fixed](bugs/a-restore-stopped-by-an-earlier-delete.md), unless full disks have stopped it. |
| A keeper's slow answers look like a setback | [Fixed](bugs/slow-answers-looked-like-a-setback.md). |
| `restore` judges the trail's room by an unapplied file | [Fixed](bugs/a-restore-that-trusted-an-unapplied-file.md). |
| `import` drops the history of a recovered source | Reproduced on real processes, and left: history from before the leap of `recover` cannot be followed across it. All records are copied and compared, and the command names where the history begins. |
| `import` waits on a stalled delete | True by reading, and left: it fails with the cluster closed, so that [no part of the delete shows](bugs/two-answers-in-a-stalled-delete.md). |
| A `--keep` of under an hour | [Fixed before](bugs/a-short-keep.md). |
| A shorter `--keep` cannot free a full folder | [Fixed before](bugs/a-full-place-was-never-pruned.md). |
| The guard for `patient/70` counts only present records | [Fixed before](bugs/a-prefix-that-ends-within-a-name.md). |
| Several shards' trails go into one's `audit_bytes` | [Fixed before](bugs/a-restore-dropped-the-trail.md). |
| A key with over 64 slashes stops a restore into plain shards | No bug: the error is clear, and the limit documented. |
| With `--at`, a damaged end is passed over in silence | Fixed before: `restore` names it and the backup's end, and [refuses if an erasure may be lost](bugs/an-erasure-lost-with-a-backups-end.md). |
| Heavy writing keeps an erasure from ending | [Fixed before](bugs/a-writer-held-up-all-erasures.md). |
| An outage passes for a clock that was set, and shifts `--at` | Refuted for plain outages by an independent check. With full disks it is TO7. |
| Keepers' files were not searched after an erasure | `TestNoDiskYieldsARecordOnceEraseHasReturned` does that. |
| A following backup after `import --abandon` | Fixed before: `TestAFollowerGoesOnAfterALoadIsAbandoned`. |
| An interrupted opening misses a write to a quiet shard | [Fixed before](bugs/an-opening-that-missed-a-quiet-shard.md). |
| A salvage inherits the note of a backup, and takes a declined edit | Fixed before: [the note](bugs/a-recovered-clusters-backup.md), [the edit](bugs/recover-took-a-declined-edit.md). |
| A large lease stops an import | [Fixed before](bugs/a-large-lease-stopped-a-load.md). |
| A keeper that catches up counts as a spare | [Fixed before](bugs/a-spare-that-was-catching-up.md). |
| An entry's limit of 32 MiB is checked only when it is read | Fixed: `backup` now fails rather than store what no restore would read (`what_could_not_be_read_again_is_not_stored`). The limit stays, and the list of erasures reaches it at some hundred thousand. |
| A late put brings back a shorter list of erasures | Refuted by reading: a list that is shorter than the entry says is passed over, and the entries have them all. |
| Pruning frees nothing in a bucket with versions | True of S3. The manual now says to expire old versions. |
| A dead connection to S3 holds a follower for five minutes | Not reached. It loses nothing, and the backup shows as stale. |
| `recover` calls an honest folder unreadable under a low limit on open files | Not reached. |
| DK9's script once gave no verdict | Not reached. It made too few calls in its time on a crowded machine, and showed no loss. |

## Admitted limits

| id | outcome |
|---|---|
| K105 | `recover` from too few folders cannot know of later writes, and says so. Its revisions are [no longer used again](bugs/revisions-used-again.md). |
| K111 | [Fixed before](bugs/an-import-that-opened-unasked.md). |
| K116 | Breaks no promise: shards have no common order, and each is restored at one revision. |
| K124 | A backup that ended before an erasure cannot know of it; the destination's erasures are honoured. An erasure in only some shards was [fixed before](bugs/an-erasure-in-some-shards.md). |
| K125 | Breaks no promise: the manual lists what `erase` leaves. |
| K126 | [Fixed before](bugs/an-erased-name-stayed-as-a-bound.md). |
| K127 | [Fixed before](bugs/a-flood-that-emptied-the-trail.md). Lease expiry and each event of a watch are not promised. |
| K147 | [Fixed before](bugs/an-entry-without-a-generation.md). |
| K163 | [Fixed before](bugs/a-place-away-at-the-start.md). A hung keeper's delay of 16 s is documented. |
| K164 | [Fixed before](bugs/audit-pages-of-a-cleared-load.md). |

## From the last check of these fixes

| lead | outcome |
|---|---|
| `sift_queue` reads only the first `FOLDED_ROWS` rows | Reproduced, and [fixed](bugs/no-backup-of-full-disks.md#a-long-queue). |
| A follower leaves its keepers after a change of their addresses is applied | Reproduced, and [fixed](bugs/a-backup-that-lost-its-keepers.md#an-edit-that-was-applied-tx2). |
| A restart on a full disk deletes the adopted `calls.unstored` | Reproduced, and [fixed](bugs/a-stop-on-a-full-disk.md). |
| 0.2.0 ignores `calls.unstored` | Reproduced, and left. The calls stay in the file, and are stored when the keeper runs this release again. |
| A crash under 0.2.0 leaves `calls.unbroken` in place | Reproduced, and left. 0.2.0 drops its last reads at any crash and raises no alert, and none fires for that after the return either. The trail has the mark. |
