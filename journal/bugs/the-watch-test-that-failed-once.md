# K32: `an_open_watch_is_sent_no_event_from_after_the_change` failed once

**How it showed.** A run of all mutants credited `read-by-old-rights` to this test, which that mutant cannot affect. Nobody kept the output.

**Who found it.** An independent search for bugs in 0acf3d4.

**Cause.** It cannot be known for certain. The test could fail in two ways with nothing wrong in the server, both on a busy machine, as in a run of
mutants. Its first put is repeated if `etcdctl` times out, so the old value may be written twice, and the test took the second old event for a
leak. And `etcdctl watch` gives up if it has not connected within 2 s. Reading the server showed no way for the new event to be sent: each page waits for a read index, and
so for the configuration before it, and is then checked.

**Fix.** The test now writes the old value twice on purpose, fails on any line but those of an old event, and opens its watch again if it could not connect.
Since [CL3](watches-end-with-their-rights.md), the watch also ends before the new value is written.

**Cost.** None.

## An independent attempt to break it

By reading: the changed test still fails on the line `new`, which any leaked event has, and still needs each watch to have sent the old value first.

With `read-by-old-rights` applied, this test passes and `a_keeper_that_is_restored_alone_goes_by_the_new_rights_from_its_first_request` fails.
[The table of safeguards](../../docs/safeguards.md) now credits that one.
