# A failover leaves forwarded writes in doubt (K156, open)

**Who found it.** The author of [resending](../resending.md#what-still-fails), as a limit.

**How it shows.** A keeper without a seat in a shard forwards writes to its leader. If that dies, each one under way gets `request timed out`: 32 of 32 in five runs, and none at a standby. Nothing is lost, and no answer is wrong.

**Cause.** A standby learns a write's fate from the receipts in the log. A keeper without a seat has no log.

**Why it is open.** These ways were weighed, and none was built.

| way | why not |
|---|---|
| Forward through a standby | The standby's death leaves the same doubt, and every write takes another hop. |
| Give each forwarded write a request id | In a large cluster that is most writes. They would pay [what ids cost](../request-ids.md#what-it-costs), and could be refused for the ids' room though their clients sent none. |
| Receipts for keepers without a seat, and a question to the new leader | It is the right way, and a change of the protocol and of the batch's format. |

**Test.** `TestAFailoverFailsNoWriteAtAKeeperWithoutASeat` is expected to fail.

## A Revoke

By reading, a Revoke that was committing is left in doubt at a standby too. Its client's response is short, but the leader's reply names the deleted keys and the caller for the audit trail, and a receipt keeps only 64 bytes.
Sending it again without an id could revoke a later lease with that number. No fix was tried, and it has no test of its own.
