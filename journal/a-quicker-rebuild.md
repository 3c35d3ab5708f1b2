# A quicker rebuild, and a census that keeps up

## The rebuild

A rebuild from shares ran at 635 MB/s, against an aim of 1 GB/s. By a profile, the maintainer took 0.8 s for each GB, most of it writing one half of each batch.
And fetching stopped whenever 32 MiB were unwritten, which included the batch being written. So fetching and writing took turns.

| option | verdict |
|---|---|
| Writers on lanes of their own | The list of missing values would have two owners. Not built. |
| Always let 256 MiB gather | A slow disk would take seconds for one step, and pass for hung. |
| **Up to four parts at once, with a step and a backlog that follow the measured rate** | Built (`store/gc/refill_writer.rs`). A keeper's refill uses it too. |

`scripts/repair --dir /dev/shm --records 700000 rebuild` on a quiet 32-core VM, in one run: 5.90 s, or **972 MB/s** from the start of the process.
It led after 1.36 s, so the rebuild itself ran at 1,260 MB/s. On another VM it had taken 9.0 s, and 820 MB/s without the election.
The two changes were not timed apart. The price is smaller files after a refill, and up to 256 MiB of memory during it.

## The census

It scanned two rows for each that had changed before it moved on. That was meant to guarantee progress. But it made each round longer, so the next had more changes,
and by our estimate rounds grew from 50,000 puts a second. One step also read all headers of a round.

Now it moves on after every step, reads headers in steps too, and looks changes up on eight threads. A step takes four times as many.
Progress has a rule of its own: it moves on only while a quarter of its steps scan.

Our first rule for that gave up after one round of 32 steps. In a test with few keys, rounds stayed just below that, and the census took twenty times its steps.

Two tests count steps: one with changes at 1.75 times the scan's rate, and one at twelve times. **It was not timed on a large store under load.**
