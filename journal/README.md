# Journal

One file for each decision: the problem, what was tried, and what we got wrong. An entry describes
the code as it stood then; [docs/](../docs/architecture.md) describes it as it is.

## The protocol

- [one-dealing-id-per-term](one-dealing-id-per-term.md): why a whole log's tags fit in one promise.
- [signed-statements](signed-statements.md): letting any two acceptors lie, with one signature a term for the votes.
- [keepers-copies](keepers-copies.md): a standby and a disk have each batch before its shares leave, and what that costs.
- [admission-and-cold-start](admission-and-cold-start.md): trusting acceptors again when all have restarted.
- [elections](elections.md): why acceptors, and not keepers, notice a dead leader.
- [resending](resending.md): receipts in the log, so that a failover fails no write at the other keepers.
- [slow-leaders](slow-leaders.md): replacing a leader that is slow and not dead, without passing the lead round under overload.
- [slow-elections](slow-elections.md): electing a leader when a needed acceptor takes seconds to sync.
- [honest-status](honest-status.md): going by what clients are told.
- [after-a-partition](after-a-partition.md): why clients still waited after the network had recovered.
- [lossy-links](lossy-links.md): a leader that loses packets, a call for a test that never arrives, and TCP's memory of a cap.
- [handover](handover.md): changing the leader, and restarting every node, unnoticed by clients.
- [catching-up-at-saturation](catching-up-at-saturation.md): slowing clients for a node that cannot gain, and no further.
- [site-key](site-key.md): secrecy from all providers at once, and how the key changes online.
- [redeal](redeal.md): a command that deals everything afresh, and only watches.
- [keepers-keys](keepers-keys.md): one signing key for a cluster, and a shard key that outlives every keeper.
- [share-format](share-format.md): what a share is made of, settled before the first write.
- [replacing-a-node](replacing-a-node.md): revoking a certificate, and when a provider's old share stops counting.
- [client-rights](client-rights.md): keeping rights in a file that also goes to the providers.
- [certificates](certificates.md): changing them under load without breaking a link.

## Storage

- [segment-format](segment-format.md): log files that a torn write cannot spoil.
- [format-versions](format-versions.md): telling a later format from damage.
- [direct-io](direct-io.md): direct against buffered writes, and preallocation.
- [recycling-segments](recycling-segments.md): reusing trimmed files instead of freeing them.
- [keeper-index](keeper-index.md): merge trees against a B-tree.
- [uncommitted-suffix](uncommitted-suffix.md): syncing a batch before it commits, without writing it twice.
- [record-rows](record-rows.md): how records and their history lie in the store.
- [stale-rights](stale-rights.md): what a keeper may say before it has heard of a revocation.
- [watch](watch.md): where watchers get their events, so that writes pay nothing.
- [value-separation](value-separation.md): sending each record once, and compacting on every node by itself.
- [value-separation-measured](value-separation-measured.md): its six targets against the running cluster, the size of a value, and which pacing still pays.
- [whole-batches](whole-batches.md): the rival to that, built and measured, and what each design leaks.
- [cleaning](cleaning.md): when to rewrite the log, and how fast.
- [oldest-or-emptiest](oldest-or-emptiest.md): which part of the log to clean first.
- [head-start](head-start.md): keeping trimmed log for a standby that starts over, in memory and not on disk.
- [size](size.md): memory and restart time as the data grows.

## Speed

- [speed](speed.md): the baseline, each bottleneck since, and what is left.
- [cleaning-at-the-peak](cleaning-at-the-peak.md): pacing by a forecast, the ten-minute run, and where a write's time goes.
- [shared-disk](shared-disk.md): what sets the tail, and a feed that was a core's work.
- [pages](pages.md): a ceiling that was not the disk's, and huge pages that stopped threads for 20 ms.
- [giving-way](giving-way.md): holding cleaning back for a burst (since removed), what that costs, and a wipe that was not to blame.
- [side-by-side](side-by-side.md): looking ahead for the executor, and cleaning on two threads.
- [cold-data](cold-data.md): read-ahead that nobody asked for, and an executor that waited for each value.
- [cache](cache.md): our own cache against the page cache, and commands that step aside for the disk.
- [executor-speed](executor-speed.md): the one thread that every write passes through.
- [field-arithmetic](field-arithmetic.md): which library multiplies the shares.
- [links](links.md): injected delay, a link's throughput, and striping.
- [grpc-server](grpc-server.md): why gRPC is served straight on HTTP/2.
- [one-connection](one-connection.md): 2,048 calls in bounded memory, and imports that give way.
- [cpu](cpu.md): which threads, and how often they wake.
- [write-path](write-path.md): threads that follow the load, a window that follows the link, and compaction in small pieces.
- [overload](overload.md): refusing early, and sparing the clients that ask for little.
- [executor-memory](executor-memory.md): small commands that write, return or read a great deal.
- [allocator](allocator.md): which memory allocator, measured on the whole cluster.
- [failover](failover.md): where the time goes with 50,000 slots in flight.
- [real-traffic](real-traffic.md): measuring a loaded store on a real disk, with two generators, and what limits each figure.
- [benchmark-threads](benchmark-threads.md): offering load without blurring its latency.
- [benchmark-checking](benchmark-checking.md): checking every answer without keeping a history.

## Shards

- [partitions](partitions.md): why a prefix cannot tell whether it is one partition, and how requests find their leader.
- [moving-a-seat](moving-a-seat.md): never two acceptors in one seat, and the design that a power cut stopped for good.
- [shards-on-machines](shards-on-machines.md): one shard against its links, and ten machines to eighty.

## Running it

- [seeing-it](seeing-it.md): what metrics cost, what the status page showed, and how `inspect` reads a disk.
- [lying-to-the-tools](lying-to-the-tools.md): what `recover`, `status` and `cert` took on an acceptor's word, and `declare-lost`.
- [tools-and-values](tools-and-values.md): salvaging values, records that are beyond saving, and auditing what releases tell.
- [rehearsal](rehearsal.md): following the runbook as a newcomer, and where it misled.

## Finding bugs

- [bugs-the-review-found](bugs-the-review-found.md): three ways to lose a committed slot, found by reading.
- [bugs-the-simulator-found](bugs-the-simulator-found.md): crashes, and clusters that stopped for good.
- [simulator](simulator.md): why random faults were not enough.
- [lying-acceptors](lying-acceptors.md): one adversary for the simulator, the fuzzer and real processes, and what it broke.
- [simulating-moves](simulating-moves.md): five holes in the old rules for moving a seat (superseded).
- [simulating-values](simulating-values.md): following each value to its death; eleven bugs, a million seeds, and four mutants that survived.
- [model-check](model-check.md): an exhaustive search of the real leader and acceptors, with liars and lost disks.
- [full-acceptor](full-acceptor.md): keeping a leader from resending to a full disk.
- [secrecy-audit](secrecy-audit.md): recording all that a provider is sent, and trying to read it.
- [fuzzing](fuzzing.md): what hostile bytes broke once they had decoded.
- [power-loss](power-loss.md): cutting the power of separate machines.
- [fault-campaign](fault-campaign.md): every fault under recorded load, and what failed.
- [sharded-campaign](sharded-campaign.md): the same with shards, and while they move.
- [moves-campaign](moves-campaign.md): every kind of fault at every step of a move.
- [two-cores](two-cores.md): tests that fail on a small machine, and the fault that we nearly hid.
- [loosened-tests](loosened-tests.md): giving tests their first limits back, and what then failed.
- [last-check](last-check.md): all of it again on 48 machines, four failures, and tests that had been loosened.
- [checking-p7](checking-p7.md): an independent check; a lost site, and a declaration that outlived its outage.
- [two-million-seeds](two-million-seeds.md): the long runs with liars and moves, and the seven seeds that failed.
- [checking-values](checking-values.md): an independent check; six faults, in space, repair and catching up, and no wrong answer.
- [checking-the-request-path](checking-the-request-path.md): an independent check under thousands of calls; events sent twice, a stale table that hid a fragment, and what slow standbys cost.
- [checking-membership](checking-membership.md): an independent check; faults in combination, and one shard that can hold up another.
