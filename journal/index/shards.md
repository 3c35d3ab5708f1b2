# Shards

- [partitions](../partitions.md): why a prefix cannot tell whether it is one partition, which keys are spread, and how requests find their leader.
- [moving-a-seat](../moving-a-seat.md): never two acceptors in one seat, and the design that a power cut stopped for good (superseded).
- [membership](../membership.md): changing the members through consensus, which replaced that.
- [shards-on-machines](../shards-on-machines.md): one shard against its links, and ten machines to eighty.
- [ending-leases](../ending-leases.md): numbered grants, and steps that the leader finishes from stored rows.
- [hundreds-of-nodes](../hundreds-of-nodes.md): a few neighbours and links on demand, and why loads gave up.
- [rehearsal-for-two-terabytes](../rehearsal-for-two-terabytes.md): 3 and 24 shards on machines of one core, and what they predict for 110.
