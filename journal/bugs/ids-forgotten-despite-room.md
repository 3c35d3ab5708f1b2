# A late retry overwrote a newer value (K112)

**Who found it.** An independent check of the known limits.

**How it showed.** After 12 minutes, a put with a UUIDv4 was applied again.

**Cause.** An id without a time was forgotten after 11 minutes, however much room was free.

**Fix.** While the ledger has such an id, pages are forgotten only beyond 34 MiB, or on nearly full disks. A row of its own, which 0.2.0 ignores, names the last page that has one.

**Test.** `an_id_without_a_time_is_kept_until_its_room_is_needed`.

**Cost.** For a shard that is sent such ids, up to 34 MiB of live bytes and some 15 MB of memory for good.

## What is left

An opaque id is forgotten in the end, and its write is then applied again. `an_id_without_a_time_is_not_applied_again_once_its_room_was_needed` shows it, and is expected to fail.

### Fingerprints, built and taken back

Each opaque id got a row of its own, named by 8 bytes of its digest, and a late try that found the row was refused. That made the test pass, but only because no such row was ever deleted.
One run of each, side by side on a crowded machine:

    cargo run --release -p records --example throughput -- DIR --keys 100000 --puts 3000000 --value-bytes 16 --request-ids

| for each overwrite | without | with fingerprints |
|---|--:|--:|
| Bytes logged | 190 | 203 |
| Executing, µs | 8.6 | 11.3 |
| Flushing and the index, µs | 3.8 | 6.4 |

At 40,000 writes a second, those 13 bytes are 45 GB a day that never die. A program that follows 0.2.0's manual, and only overwrites, would fill any disk.
With a bound, the oldest must go, and the bug is back: in the same 34 MiB after 2.7 million ids, where it is one million now.

### No fix is possible

Suppose that a shard takes no id a second time, and refuses a fresh random one with a chance of at most ε. After *n* ids, its state must mark all *n*, and at most a part ε of all ids.
One such state fits at most a part ε^*n* of the possible histories. So there must be (1/ε)^*n* states, which is *n* log2(1/ε) bits, whatever the structure.

So any bounded room ends, and the shard must then either take an id again or refuse new ones for good. At 40,000 a second, all 3 GiB would last 6 hours with one wrong refusal in 2^32. They would last a week if half of all new writes were refused.
The second choice stops programs that keep to the manual's ten minutes, in order to protect those that do not.

A UUIDv7 escapes this, since whole ranges of them can be refused once their time has passed. The examples use no other id.
