# Uncommitted entries in the keeper's log

## The problem

After a power cut of all ten nodes, a slot that few acceptors hold can be neither rebuilt nor ruled
out, unless a keeper still has its batch. So a keeper must sync each batch *before* it commits. The
store held only committed entries, and relied on that: it applied all that it found on opening.

A separate write-ahead log would have been simplest, and would have written every byte twice, on
disks that already limit the main job. So the one log now ends in entries that may be truncated.

## Where the commit point is kept

| | costs | enough? |
|---|---|---|
| In the checkpoint | nothing | No: up to 512 MB of log would come back as uncommitted, in memory |
| In each entry's prefix | 4 bytes that were padding | Bounds the suffix by what was in flight. Fails in two cases, below |
| In a file of its own, at every commit | a second sync for each batch | Yes, but it doubles the syncs |

We planned on the prefix alone. Working through trimming showed two holes.

- **The last batch of a pass of cleaning sets the trim point, and then the log goes idle.** No later
  entry says that it committed, so the trimmed segments, with deleted records in them, would stay.
- **A trim would rest on an uncommitted entry.** Entry 12 says that 11 is committed, and 11 moves the
  trim point, so we delete files. Then 12 is truncated or torn. The next opening stops at 10, needs the
  deleted files, and takes a sound disk for a damaged one.

So there is also an empty file whose name holds a committed slot and its dealing. It is renamed before
each trim, about once a segment, and when the log has rested for a tick. A busy log pays nothing more.
The mutant `trim-without-the-commit-file` brings the second hole back, and the store's model finds it.

A keeper that is killed within about 200 ms of a commit may still find that entry uncommitted. It
keeps the entry, and the next leader says what became of it.

## Keeping the flusher quick

One job used to write, merge, checkpoint, trim and scrub. Now a commit waits for the write, so the
rest is the `Maintainer`'s, on its own thread. Splitting the job was not enough: `segments::Log`
unlinked files and copied purged entries while it held the writer. Those moved to a `Reclaimer`.
What still holds up a commit is starting a segment (three syncs in 64 MiB), a truncation, and
shortening a recycled tail, once, after the trim point has rested for 30 s.

The old order had a use that was easy to miss. A backlog was trimmed as it was written, which kept
the folder within its bound. Entries that nobody waits for therefore still let trimming go first.

## Formats

An older version would apply the suffix as if it were committed, so the data format is now `v2`.
