# In a healthy cluster, a client kept its reads out of the audit trail (BK14)

**Who found it.** An independent check of the backups.

**How it showed.** Beside its transactions of 10,000 keys, up to a third of a client's reads were only counted.

**Cause.** The scribe stored one page for each commit, nothing slowed the client, and past 32 MiB the recorder dropped events whatever the reason.

**Fix.** Events are dropped only once the log has taken no page for five seconds. Until then, when 16 MiB are held, each client with over 1 MiB waits before its next call.
Several pages are on their way at once, and a stopping keeper goes on storing for as long as it gets on and has time.

**Test.** `while_the_log_takes_pages_a_flood_is_slowed_and_nothing_is_dropped`. **Cost.** Such a client runs at the log's pace, and may wait five seconds when the log stalls.
