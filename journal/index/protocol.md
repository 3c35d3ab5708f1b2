# The protocol

- [one-dealing-id-per-term](../one-dealing-id-per-term.md): why a whole log's tags fit in one promise.
- [signed-statements](../signed-statements.md): letting any two acceptors lie, with one signature a term for the votes.
- [keepers-copies](../keepers-copies.md): a standby and a disk have each batch before its shares leave, and what that costs (superseded in part).
- [admission-and-cold-start](../admission-and-cold-start.md): trusting acceptors again when all have restarted.
- [elections](../elections.md): why acceptors, and not keepers, notice a dead leader.
- [resending](../resending.md): receipts in the log, so that a failover fails no write at the other keepers.
- [slow-leaders](../slow-leaders.md): replacing a leader that is slow and not dead, without passing the lead round under overload.
- [one-ranking](../one-ranking.md): one probe and one ranking in place of forty rules, and why equal machines now keep their leader.
- [steady-on-a-crowded-machine](../steady-on-a-crowded-machine.md): resends that were no losses, and trials that caused the slowness they tested for.
- [replacing-a-slow-leader-sooner](../replacing-a-slow-leader-sooner.md): where three seconds went, and a healthy standby that lacked values.
- [slow-elections](../slow-elections.md): electing a leader when a needed acceptor takes seconds to sync.
- [honest-status](../honest-status.md): going by what clients are told.
- [after-a-partition](../after-a-partition.md): why clients still waited after the network had recovered.
- [lossy-links](../lossy-links.md): a leader that loses packets, a call for a test that never arrives, and TCP's memory of a cap.
- [handover](../handover.md): changing the leader, and restarting every node, unnoticed by clients.
- [catching-up-at-saturation](../catching-up-at-saturation.md): slowing clients for a node that cannot gain, and no further.
- [site-key](../site-key.md): secrecy from all providers at once, and how the key changes online.
- [redeal](../redeal.md): a command that deals everything afresh, and only watches.
- [keepers-keys](../keepers-keys.md): one signing key for a cluster, and a shard key that outlives every keeper.
- [share-format](../share-format.md): what a share is made of, settled before the first write.
- [replacing-a-node](../replacing-a-node.md): revoking a certificate, and when a provider's old share stops counting.
- [client-rights](../client-rights.md): keeping rights in a file that also goes to the providers.
- [certificates](../certificates.md): changing them under load without breaking a link.
- [stranded-slot](../stranded-slot.md): a slot commits only once it is secured.
- [six-votes](../six-votes.md): one vote more in place of a second round, so that no one standby sets the latency.
- [fifth-holder](../fifth-holder.md): a second round that begins at the fourth answer, and why copies do not always race.
- [health-of-keepers](../health-of-keepers.md): the delay that a keeper's stalls add, and when it costs the lead.
- [slow-keepers-and-their-clients](../slow-keepers-and-their-clients.md): how a slow keeper tells which clients can leave, trials at any load, and GOAWAY in an overload.
- [request-ids](../request-ids.md): 24 million remembered writes, with no lookup and no row for each.
- [request-ids-and-clocks](../request-ids-and-clocks.md): no clock can have a UUIDv7 applied twice, and one wrong clock shuts nobody else out.
- [keepers-confirm-reads](../keepers-confirm-reads.md): a read waits for the other keepers, and not for five acceptors.
