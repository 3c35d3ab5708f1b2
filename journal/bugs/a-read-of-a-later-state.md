# A standby failed a read for a missing value after a heal

**How it showed.** Once, just after a partition, a standby with a sound disk answered a read with `this keeper cannot read its store: a value is missing here`. No answer was wrong, and nothing was lost.

**Who found it.** A tester. Fourteen more partitions under load did not show it again, and the cause was found by reading.

**Cause.** A keeper confirms a read only while its store is whole. But the read is answered from whatever state the store has reached by then, and it may first wait for room or for a thread.
A standby that catches up is sent old entries without the values that have died since. Until it has applied their deaths too, its rows name values that it never had.

Cleaning is not the cause: a snapshot pins the values that live in it.

**Fix.** A read that fails for a missing value is confirmed and tried once more (`etcd-api/kv.rs`). That waits until the store is whole and has caught up, or goes to the leader. A watch already asked again.

**Test.** `TestAReadThatWaitsWhileItsStandbyCatchesUpLacksNoValue` makes a read wait behind unread responses while its standby is cut off and healed. Without the fix it failed in every run, with the same message.

**Cost.** One allocation for each read. A read that meets real damage is tried twice.

**What is left.** A read that is the first to find a damaged value can still fail so, and the client tries another keeper. The second question that a range with a `limit` may put to one of its shards is not repeated.
That one does not wait after it is confirmed, so it would have to meet such a state within that instant.
