# The scrub starved writes on a slow disk

## How it showed

The author of the [fix for SL3](overload-on-slow-links.md) found it while writing its test. With keepers' disks that share 1 MB/s between reads and writes,
and the default `scrub_bytes_per_second`, an overload saved a quarter of what it could, and some puts timed out.

## The cause

The scrub read 8 MiB a second, in steps of 1 MiB, however slow the disk was. So it never paused, and each write waited behind a second of reading.

## The fix

Keepers and acceptors time each step (`segments/scrub_pace.rs`). A step that takes over 125 ms makes the next smaller, down to 128 KiB.
If the log has grown since the last step, the next begins only after ten times what this one took beyond 10 ms. An idle disk, or a fast one, is scrubbed as before.

## The test

`TestAnOverloadOfTheSlowestDisksSavesMostOfWhatItCould/beside_the_default_scrub` failed without it. It saved 80 to 97% in eight runs with it.
The acceptors use the same rule, and have only its unit test.

## The cost

While a disk of under about 45 MB/s is being written, its scrub falls below the default rate, so rot is found later. Each shard's scrub takes its own tenth.
