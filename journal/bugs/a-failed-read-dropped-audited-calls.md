# One failed read dropped calls from the audit trail (UF1)

**Who found it.** An independent check of the core.

**How it showed.** A keeper answered 20 reads, and was stopped in an outage or killed, so their events waited in the [file of unstored calls](reads-that-a-crash-dropped.md). At its next start one read of that file gave `EIO`. The keeper logged nothing, and wrote over the sound file. The trail never got any of the 20. No release has this file.

**Cause.** `Writer::open` took any failure for a lost file, as [the keyring's reader once did](a-failed-read-replaced-the-keyring.md).

By reading, `calls.unbroken` had the same mistake. A mark that could not be read raised the alert for nothing, and was not removed. After a crash of that run, the next one would take it for the mark of a clean stop.

**Fix.** Both files are read before either is touched. A read that the device fails is repeated for 0.8 s, and one that lacks a descriptor waits. If it still fails, the keeper exits with `cannot read FILE`. Bytes that read and do not decrypt count as lost, as before.

The other small files of a start were checked by reading. The keyring, the disk key, the site keys, `cluster.toml`, `directory`, the note of a node's life, `liars.json`, `begun/` and the index's manifest all tell a failure from an absence. The index's saved digests do not, but are computed again.

| rejected | why |
|---|---|
| Serve on, and read the file later | The new run needs the old one's sheets before it numbers its own, and would need a second file. |
| Read around a bad sector | Every block after it would be lost too, and the file has the only copy. That is for the operator to decide. |

**Tests.** `a_start_that_cannot_read_the_calls_changes_nothing` and `a_start_that_cannot_read_the_mark_changes_nothing`. Both fail without the fix.

**Cost.** With a bad sector under either file, the keeper stays down until the operator deletes them. The message says so.
