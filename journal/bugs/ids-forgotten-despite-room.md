# A late retry overwrote a newer value (K112)

**Who found it.** An independent check of the known limits.

**How it showed.** After 12 minutes, a put with a UUIDv4 was applied again.

**Cause.** An id without a time was forgotten after 11 minutes, however much room was free.

**Fix.** While the ledger has such an id, pages are forgotten only beyond 34 MiB, or on nearly full disks. A row of its own, which 0.2.0 ignores, names the last page that has one.

**Test.** `an_id_without_a_time_is_kept_until_its_room_is_needed`.

**Cost.** For a shard that is sent such ids, up to 34 MiB of live bytes and some 15 MB of memory for good.

## What is left

An opaque id is forgotten in the end, and its write is then applied again. `an_id_without_a_time_is_not_applied_again_once_its_room_was_needed` shows it, and is expected to fail.

The late try cannot be refused by itself. Bounded room has the same contents after many different histories, so some id is a retry after one of them and new after another. To refuse every retry, a shard must come to refuse new ids too.

| option | why not |
|---|---|
| Forget none, and refuse new opaque ids once the room is used | Nothing would ever free it. A program that keeps to the ten minutes could then never write again: after 90 million writes, with all 3 GiB. |
| A Bloom filter of forgotten ids | It fills, with the same end. If it is ever emptied, the limit has only moved. |
| A row for each, without a bound | It fills the disks instead, and a low disk costs the history. |
| Take only UUIDv7s | It is the one way that is both safe and lasting, and would break programs that follow 0.2.0's manual. The examples all use them. |
