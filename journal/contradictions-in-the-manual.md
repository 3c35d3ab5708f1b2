# Thirteen places where the manual contradicted itself

An independent check listed them while it collected the promises of 0.2.0. Where the product can keep the stronger statement, it is a bug to fix. Otherwise the stronger statement was wrong, and it went.

| subject | what is true, and why |
|---|---|
| Losing a site | Any one site may go. The runbook's example of too many faults could be just one site, and was wrong. See also [K136](bugs/a-site-and-one-more-acceptor.md). |
| "A keeper's disk is only a cache" | No acknowledged write depends on it. But with both sites gone, a write that was in flight can be neither rebuilt nor ruled out while two acceptors may lie, so service can wait for `declare-lost`. |
| Restarts and lost disks | The README now states the budget of two. [No fix exists](bugs/a-refill-on-a-guess.md#what-no-fix-can-cover) beyond it. |
| Liars | Two silent liars and one crash leave four acceptors, which is no quorum. So the log keeps running only with no other fault. They cannot seem slow to move the lead, but can force an election. |
| "Only its size and time" | A provider learns more, since it must know which fragments to drop. The README names the kinds. |
| Clients' prefixes | They are secret from providers. A keeper's bundle has them in the clear, so to encrypt the copy in its data folder would hide nothing. |
| Full disks | A delete is a write to the log, so it needs a few bytes. Reads that stop are the open bug A17. |
| "Every call" is audited | The changelog said so, but renewals and failed handshakes are left out on purpose. Writes that a crash dropped were [K109a](bugs/a-saved-write-missing-from-the-trail.md). |
| "It is applied once" | That is [K112](bugs/ids-forgotten-despite-room.md). |
| "As of any time"; "no partial restore" | A backup cannot hold what history dropped before it ran. A prefix can be larger than any transaction, and its clients carry on, so they can see a part of it. |
| A replaced keeper is "shut out at once" | The nodes do that. Stock clients check only a host name. |
| Other shards "carry on" | With reads and writes. Leases and the configuration live in shard 0. |
| Smaller ones | Plain `dev` has etcd's limits, so that it can be compared with etcd. Restarts may come in any order. A slow leader goes only if a standby does better. |
