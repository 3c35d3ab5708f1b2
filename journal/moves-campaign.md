# Every kind of fault at every step of a move

## The problem

The [sharded campaign](sharded-campaign.md) struck a move whenever `status` showed one. With
[membership through consensus](membership.md) most steps last one round trip, so nearly all such faults would land
while the newcomer catches up.

## Hitting a step

Hooks in the server could hold a step, but then the release binary would not be what is tested. So the campaign reads the
keepers' logs every millisecond, and holds each step from outside:

| step | held by |
|---|---|
| learner, keeper added | a slow link to the newcomer |
| joint, final, keeper leaving | a delay of 100 ms on all that acceptors send. It counts as met only within 50 ms of the leader's log line |
| retire | cutting the old holder off, until the shard has moved |

If a step is missed, no fault is counted and another member is moved. Eight kinds of fault strike two machines, at least one of them the old holder, the new one
or the leader, and the shard must go on serving. An acceptor's move must also end meanwhile, unless the newcomer was struck. The same is
required beside two liars. A power cut and a large partition need only be recovered from. The command is dead in every case.

## Results

    go run ./campaign -only ^steps -steps 264 -seed N -parallel 4     # N from 103 to 107, on five 8-core VMs

That was 1,320 faults, 20 for each pair of six steps and eleven kinds, under 6.9 million recorded requests. None of the 91 rounds failed.
Writes resumed after 0.45 to 0.71 s at the median, depending on the machine, and after 2.9 s at worst.

A first attempt failed nearly everywhere, because those VMs give outgoing connections ports from 16384 up, and nodes could not
listen. `BLINDLOG_PORTS=8000-15999` cured that.

## What the older tests found

- A read was copied, decoded, for its second check of rights. A flood of nested reads then took a keeper to 801 MiB, where it had been 484.
  The read is now kept encoded, and the peak is 496.
- Two tests failed once each, on 32 cores at load averages of 280 and 500: `EqualMachinesKeepTheirLeader` saw one election, and in
  `ShardWithoutAQuorumHoldsUpNoOther` an answer took 650 ms. Both pass on a quieter machine, the second in the same time as before. We found no other cause.
- `ReadsAtALaggingKeeperGoToTheLeader` failed 12 times of 48 on an 8-core VM, six at once, and 14 of 48 before membership changed. A keeper refused
  a read for being far behind, up to 25 ms before its status said so, and the read was not forwarded. It now publishes its status first: 0 of 84.

## What it leaves out

- These rounds have one shard. `moves` and `power-cuts` have four, but moves now end so soon that those rounds got in only 12 and 8 faults.
- No fault is aimed at the moment when a leaving keeper has stopped leading and is still listed, nor at a cancellation.
