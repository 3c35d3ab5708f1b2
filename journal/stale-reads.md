# Stale reads in an outage

**Problem.** A trial as a hospital would make it found that no chart could be read once the providers were out of reach, though every keeper had all of them.

## What was built

The rule is in `paxos::stale`, and `model/src/stale.rs` explores it: 643,286 states with three slots and three ticks, in 2 s. The model catches each of its twelve mutants. Four more mutants cover the audit file.

While any client has the right, each keeper makes a confirmed read of each of its shards twice a second. An answer's age counts from the start of the last such probe that its own store answered.
After three election timeouts of failed probes, the shard is cut off, and those clients' `serializable` ranges get an unconfirmed snapshot.

## Options

| question | chosen | the others |
|---|---|---|
| When is a read stale? | Once the probes have failed for 2.1 s | After its own confirmation times out: each read would take 5 s, which is `etcdctl`'s whole patience. At the first failure: every failover would give stale answers. |
| How is the age known? | By probes, on a clock that counts suspension | From the leader's heartbeats. A deposed leader sends those too, so they prove nothing about later writes. |
| How does the read find its snapshot? | A task-local scope around the ordinary read | A second read path would have repeated routing, budgets, cold values and merging of shards. A parameter would have passed through eight functions of the hot path. |
| How does the trail mark it? | The outcome `stale` | Another method name. A search for `Range` would then miss it. |

## What the first design got wrong

- **A slot is not enough to say that the store is still the one that caught up.** A keeper catches up at slot 5, applies an erasure at 6, and the command reports success. Its store starts over, replays to 5, and is cut off.
  It would show the erased chart. This came out while the model's steps were being written. The rule now goes by the store's number.
- **"While any client has the right" is not enough either.** Take the right from the last client while a keeper is cut off, and the next `erase` sees no such client. So commands leave `former_stale_reads` in the file until every keeper has applied that.
- **Other clients would have used up the audit file.** At 40,000 failed calls a second, their events fill its 16 MiB in seconds, and an overflow drops the whole file. While every shard is cut off, unanswered calls are only counted past an eighth of it.
- **Stale reads would have queued behind reads that wait in vain.** They skip admission once their shard is cut off.

## Left open

- The audit file holds about 150,000 reads, which is under two a second for a day. A larger one needs events that are not also kept in memory.
- A keeper that was replaced while cut off is no longer asked by the commands.
- Read-only transactions and `RangeStream` get no stale answer.
- The simulator does not drive the rule, and the independent harness has not tried it.
