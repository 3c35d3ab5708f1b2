# Speed

- [speed](../speed.md): the baseline, each bottleneck since, and what is left.
- [where-the-time-goes](../where-the-time-goes.md): the peak beside its limits, each phase of a write, what threads do, and what gives way.
- [what-a-write-costs](../what-a-write-costs.md): timing each stage, the roofline, and why link-time optimisation stays off.
- [the-limit-of-one-machine](../the-limit-of-one-machine.md): why 32 shared cores hold nearly 50,000 writes/s and not 100,000, and two dozen variants that did not change that.
- [the-cost-of-a-request](../the-cost-of-a-request.md): one task for each connection, what HTTP/2 and TLS alone cost, and resuming many watches.
- [the-cost-of-a-slot](../the-cost-of-a-slot.md): fewer Accepts for acceptors that no commit waits for, and why links keep rustls's records.
- [an-idle-cluster](../an-idle-cluster.md): what pings and probes cost, and why TLS is seeded by the kernel.
- [spreading-values](../spreading-values.md): each keeper sends the values that it took, what that costs in CPU, and what limits one log on one machine.
- [the-value-plane](../the-value-plane.md): a patch by which values leave the ordered thread and are named in runs, and why that thread still costs its wakes.
- [cleaning-at-the-peak](../cleaning-at-the-peak.md): pacing by a forecast, the ten-minute run, and where a write's time goes.
- [a-head-start-for-cleaning](../a-head-start-for-cleaning.md): why writers waited for a compactor that was not busy, and a lane for the copying.
- [shared-disk](../shared-disk.md): what sets the tail, and a feed that was a core's work.
- [pages](../pages.md): a ceiling that was not the disk's, and huge pages that stopped threads for 20 ms.
- [giving-way](../giving-way.md): holding cleaning back for a burst (since removed), what that costs, and a wipe that was not to blame.
- [side-by-side](../side-by-side.md): looking ahead for the executor, and cleaning on two threads.
- [cold-data](../cold-data.md): read-ahead that nobody asked for, and an executor that waited for each value.
- [cache](../cache.md): our own cache against the page cache, and commands that step aside for the disk.
- [executor-speed](../executor-speed.md): the one thread that every write passes through.
- [field-arithmetic](../field-arithmetic.md): which library multiplies the shares.
- [links](../links.md): injected delay, striping, streams that grow, and which congestion control.
- [link-threads](../link-threads.md): links as state machines on `epoll` threads, acceptors that wake for the leader, and what a message costs.
- [ten-machines](../ten-machines.md): speed, loss, power cuts and shards on separate machines, with format v9.
- [grpc-server](../grpc-server.md): why gRPC is served straight on HTTP/2.
- [one-connection](../one-connection.md): 2,048 calls in bounded memory, and imports that give way.
- [cpu](../cpu.md): which threads, and how often they wake.
- [write-path](../write-path.md): threads that follow the load, a window that follows the link, and compaction in small pieces.
- [executor-pipeline](../executor-pipeline.md): the executor as a lock, sealing on arrival, and fewer slots under a light load.
- [one-budget](../one-budget.md): one queue, one estimator and one rule for refusals, in place of the many flow controls.
- [the-worst-seconds](../the-worst-seconds.md): bursts, stalls, overloads and failovers at the peak, and sharing a backlog evenly.
- [past-saturation](../past-saturation.md): why overloaded links lost most of their rate, paced credit, and what limits a jump and a failover.
- [after-a-cap](../after-a-cap.md): why a full link gave `no leader`, and why refusals outlasted a cap.
- [paced-credit-again](../paced-credit-again.md): its gain and the tests' margins, and each target for the slowest requests with its figure.
- [overload](../overload.md): refusing early, and sparing the clients that ask for little.
- [executor-memory](../executor-memory.md): small commands that write, return or read a great deal.
- [allocator](../allocator.md): which memory allocator, measured on the whole cluster.
- [failover](../failover.md): where the time goes with 50,000 slots in flight.
- [real-traffic](../real-traffic.md): measuring a loaded store on a real disk, with two generators, and what limits each figure.
- [other-traffic](../other-traffic.md): seven loads beside the peak, ranges that are looked up ahead, and what limits one connection.
- [the-targets-measured](../the-targets-measured.md): d5ae0616 against a8e91248 and etcd, and a disk on which neither build carried the peak.
- [the-disk-alone](../the-disk-alone.md): why that disk failed, and each missed target beside its limit.
- [work-not-done](../work-not-done.md): two changes to the allocator that were not kept, where the extra bytes and the slower light load come from, and the last figures.
- [benchmark-threads](../benchmark-threads.md): offering load without blurring its latency.
- [benchmark-checking](../benchmark-checking.md): checking every answer without keeping a history.
- [serve-first](../serve-first.md): keepers that serve while they lack values, and a saved list of the live ones.
- [repair-in-windows](../repair-in-windows.md): refills, rebuilds and `recover` with many pages in flight, and a count that pins no snapshot.
- [clients-turns](../clients-turns.md): what a call costs on the clients' threads, longer turns for short calls, and pings of quiet or overloaded connections.
- [turns-for-gets](../turns-for-gets.md): gets and puts without a task of their own, what each saves, and the part that is HTTP/2's.
- [before-the-turns](../before-the-turns.md): a write's cost by thread before the redesign.
- [the-ordered-thread](../the-ordered-thread.md): what a value plane could save, builds and allocator settings beside it, and an acceptor whose cleaning takes half its disk.
- [the-first-step-of-growth](../the-first-step-of-growth.md): writes, reads and a dead standby beside 0.3.0, where the time now goes, and what stands in the way.
- [the-tail-of-a-write](../the-tail-of-a-write.md): fourteen stamps on each write, the executor's stalls, and five wrong guesses.
- [profile-guided-builds](../profile-guided-builds.md): an eighth less CPU from the compiler, and why it is a script.
- [the-second-step-of-growth](../the-second-step-of-growth.md): 50,000 and 60,000 writes a second within 50 ms, three reads a write, and what each redesign gave.
