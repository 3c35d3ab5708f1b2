# A failover leaves forwarded writes in doubt (K156, open)

**Who found it.** The author of [resending](../resending.md#what-still-fails), as a limit.

**How it shows.** A keeper without a seat in a shard forwards writes to its leader. If that dies, each one under way gets `request timed out`: 32 of 32 in five runs, and none at a standby. Nothing is lost, and no answer is wrong.

**Cause.** A standby learns a write's fate from the receipts in the log. A keeper without a seat has no log.

**Why it is open.** Two fixes were built. Each passed the test in three runs of three, and was taken back.

| what was built | why it was taken back |
|---|---|
| Forward through a standby, which has receipts | It only moves the doubt. When that standby was killed, 32 of 32 writes timed out, and none does today. Every write also takes another hop. |
| The forwarding keeper gives each write a request id, and sends it again until it is answered | In a large cluster that is most writes. 30,000 puts to one key left 1.1 MB in use, against 0.13 MB. Such ids fill the room that keeps a shard's last million, so clients' own ids without a time would be [applied again](ids-forgotten-despite-room.md) as soon as their 11 minutes are over. A write could also be refused for the ids' room, or while they load, though its client sent none. |

The right way is a receipt for the forwarding keeper, and a question to a surviving member. That was not built. A leader that is deposed sends the write on to its successor by itself, so "no receipt in that term" does not
show that it is safe to send again. A forwarded write must first be bound to one term, in the keeper's core and in the protocol, and the simulator has no forwarding keepers to check that with.

**Test.** `TestAFailoverFailsNoWriteAtAKeeperWithoutASeat` is expected to fail.

## A Revoke

By reading, a Revoke that was committing is left in doubt at a standby too. Its client's response is short, but the leader's reply names the deleted keys and the caller for the audit trail, and a receipt keeps only 64 bytes.
Sending it again without an id could revoke a later lease with that number. No fix was tried, and it has no test of its own.
