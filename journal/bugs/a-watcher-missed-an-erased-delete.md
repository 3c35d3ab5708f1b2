# A slow watcher got neither a delete nor a cancellation (BK13, RE4, TB5)

**Found by** independent checks of backups, of the clients and of clients' records.

**How it showed.** A record was deleted and compacted, and its patient was then erased. A watcher that lagged went on without the delete.

**Cause.** The log's last batches serve compacted revisions too. An erasure hides all its prefix's changes there, but decided whom to cancel by the versions that it had itself removed. The sweep had taken this one.

**Fix.** A watch that an erasure concerns is served from the history, which cancels it if it is behind a compaction. Widening the barrier would not do: it is worked out afresh for each page, from a start that moves.
A watch that resumed between a hidden delete and its barrier could also skip the barrier as a quiet revision (TB5). The tail now lets no watch skip revisions that an erasure had edited when it began.

**Tests.** `a_watch_behind_a_delete_that_was_swept_before_the_erasure_is_cancelled`, with a mutant, `erasure_mix`, and `TestAWatchThatResumesPastAHiddenDeleteIsStillCancelled`.

**Cost.** Such a watcher lists its keys again.
