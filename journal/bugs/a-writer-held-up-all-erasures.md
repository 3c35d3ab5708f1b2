# One bulk writer held up all erasures of a shard (DK10)

**Found by** an independent check of storage.

**How it showed.** While four clients sent bundles of 1,100 puts under an erased prefix, neither that erasure nor the next one ended.

**Cause.** An erasure ends when one step, of 1,024 keys, takes all that is left. Each batch added more.

**Fix.** A put waits while the steps go through its prefix, as for a large delete. Fixing the revision after one round, and sparing later writes, would have meant cutting keys' chains of versions in the middle.

**Tests.** `a_bulk_writer_under_its_prefix_does_not_hold_it_up`, with a mutant. That replaces the mutant of going round, which now matters only after a leader of 0.2.0.

**Cost.** Such a put waits for at least 100 ms, and at most for the erasure of its prefix.
