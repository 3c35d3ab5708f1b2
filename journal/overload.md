# Refusing overload

**Problem.** The only limit was 64 MiB in the leader's queue. A standby sent every write on to the
leader before it could be refused, small writes could queue for over a second, and a client that
asked for little lost as large a part of it as one that asked for everything.

Each step was measured with `scripts/measure --beside`, on a 32-core VM with the WAN delays: a greedy
client on 300 connections, and a modest one on 30 that offers 1,000 writes/s. One run each.

| greedy load | | done/s | p99 of its answers | of its refusals | modest client |
|---|---|--:|--:|--:|---|
| 130,000 of 8 KB, 20,000 records | before (509f1ef) | 63,600 | 234 ms | 58 ms | 50% refused |
| | the first throttle | 67,400 | 154 ms | 19 ms | 0.6% refused |
| 200,000 small transactions (busy host) | room closes step by step | 67,700 | 3,555 ms | 2,148 ms | median 1,012 ms |
| 150,000 of them | and at once after a late answer | 63,800 | 173 ms | 4 ms | median 115 ms, 1.5% refused |
| 500 of 1 MiB on 60 connections (crowded machine; modest: 300/s) | calls counted | 91 | | | 54% refused |
| | and bytes, after an overflow | 153 | | | 1.6% refused |

On a quiet VM, 1,000 writes/s of 1 MiB then cost the modest client no refusal in three runs.

**The design** is in `etcd-api/src/admission.rs`. Each keeper has one for each shard's writes and one for its reads.

- *It judges by the whole time that a call takes.* The leader's own queueing delay would not depend on
  the WAN, but a queue also forms in the window of slots, on the links and on the standbys.
- *It counts calls, and never has room for fewer than 2,048.* A bulk loader with 64 writes of 1 MiB
  under way has slow answers, but waits for them, and must not be refused. Only a client that does
  not wait piles up thousands.
- *A connection must leave four places free for each that it holds.* This is the dynamic threshold of
  shared-memory switches, and needs no list of who is active. With one place for each, the modest
  client lost 1.3% at 100,000 records; with four, and the other changes, 0 to 0.02%.
- *It forgets after a second without a slow answer,* so that one failover does not cost the next burst its queue.

**Two things that we missed at first,** and found only by trying other loads. Closing by a quarter
of a place for each slow answer is quick enough with 8 KB, where the leader's queue overflows and says
so; small writes never fill it. And sixty connections of large writes are few calls, so they passed the
throttle and kept that queue full.

**Limits.** Fairness is between connections: a client that opens enough of them to be modest on each
gets more. A refusal costs the keeper most of what an answer does, because the request has
been decrypted by then. When 250,000 reads/s were offered, the client threads were full at 112,000
answered, and the excess waited up to a second in its own sockets; the modest client's p99 was 123 ms.
