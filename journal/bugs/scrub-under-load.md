# CS3: under sustained writes the scrub never came round

**Who found it.** An independent search for bugs in 0acf3d4.

## How it showed

With one key overwritten faster than `scrub_bytes_per_second`, neither a keeper nor an acceptor found a flipped bit in an old value.

## The cause

A pass over the values, and a keeper's pass over its log, went on to the present end, and so followed the writes for ever.

The pace was not the documented one either. A step stopped at the end of each file and was charged in full, an acceptor paused for a whole step's time after
reading, and a keeper took one step in each turn of its other work, however long that was.

## The fix

A pass ends where the log did when it began (`store/scrubber.rs`, `acceptor/workers.rs`). A step goes on into the next file. Both kinds of node count the time
that has passed, and make up for a delay of about a second.

## The tests

`TestTheScrubComesRoundUnderLoad`, and in `store`, `the_scrub_comes_round_however_fast_the_log_grows` and `the_scrub_keeps_its_pace_over_small_files`.

## The cost

None, beyond reading as fast as was promised.

## An independent attempt to break it

A node that was restarted more often than a pass takes, which is 66 hours for 2 TB, never read its newest data. Now a pass that lasts over a minute notes its place each minute
in the name of an empty file, without a sync, and goes on from there (`segments/bookmark.rs`). The test is `the_scrub_comes_round_however_often_the_store_is_opened`.
A real acceptor that was killed 66 s into a pass of two minutes found rot near its end within 30 s of its next start.
