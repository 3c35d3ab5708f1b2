# Clean the oldest segment, not the emptiest

Every byte that cleaning rewrites is sealed, dealt and synced ten times, so choosing emptier segments
could be worth more than any tuning. `cargo run --release -p store --example cleaning` replays 20
million overwrites of 500,000 records against three policies, each held to the same space. It is a
model: records of one size, no history, and no charge for keeping deletes, which flatters holes.

Bytes logged for each client byte, in a log of twice the live bytes (and of 1.65 times, which is
about where our slack holds it):

| trace | oldest | emptiest | by emptiness and age, rewritten rows kept apart |
|---|---|---|---|
| uniform | 1.26 (1.50) | 1.26 (1.50) | 1.29 (1.56) |
| Zipf 0.99 by patient | 1.68 (2.09) | 1.68 (2.09) | 1.45 (1.66) |
| 1% hot, the rest never written | 1.99 (2.48) | 1.00 (1.00) | 1.00 (1.00) |

The real store, with its floor of 2 GB, logs 1.5 under the first trace and 1.9 to 2.2 under the second.

We expected emptiest-first to win under Zipf. It gains nothing: hot and cold rows share every
segment, so the oldest is the emptiest. It wins only where whole segments are cold, and there it
halves the bytes. Keeping rewritten rows apart saves 14 to 21% under Zipf, but takes two open
segments on every node, and left about 30 holes among 100 to 125 segments.

## What holes would cost

- **Acceptors.** Their log is one span, and a missing slot is damage. With holes, promises,
  recovery, catch-up and the scrub would all need a committed list of what was dropped on purpose,
  and the chain of dealings would have gaps. Which segments go would also tell a provider which
  records are hot.
- **Erasure.** A deleted record, and every share stolen of it, stays until its segment goes. Oldest
  first, that is one pass. In the one trace where emptiest-first wins, the oldest segment was never
  cleaned, in 20 logs' worth of writes. Forcing a pass now and then gives back part of the gain.
- **Deletes.** One could not be dropped while any older segment might hold the row that it undid,
  and the index could no longer throw its old tree away whole.

So: oldest first. The choice costs a factor of two at worst, and should be looked at again if real
traffic proves to be a small hot set over an archive. Space is the cheaper lever: under Zipf, a log of
2 times the live bytes instead of 1.65 saves as much as the best policy here.
