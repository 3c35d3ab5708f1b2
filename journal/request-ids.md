# Request ids

**The problem.** A client whose connection breaks cannot know whether its write happened. Node's `etcd3` and Python's `etcd3aio` then send it again, and it is
[applied twice](bugs/writes-that-node-sends-again.md). Every other client is left with an unknown outcome. The cure is old: an id on each write, and a memory of answers.
The difficulty is the size. Ten minutes of the peak are 24 million ids, and they were to cost under a tenth more CPU, in bounded memory, with no pause at a failover.

## Where the ids are kept

Only the last of these was built. The figures for the others are arithmetic.

| design | for each write | why not |
|---|---|---|
| A row under the id's hash, and one in a queue for expiry | A lookup that misses, two rows and two deletes, on three keepers. One of the rows lands at a random place in the index. | A put is two rows and a delete, so this more than doubles the index's work, and adds 48 million rows that every pass looks up. |
| A session for each client, with a counter, as in Raft | Nearly nothing | The interface has free ids. Stock libraries have no sessions, and a name is shared by many processes. |
| Receipts in the batch, read back from the log | 24 more bytes | The log is trimmed after seconds. Holding it for ten minutes would hold every header. |
| Pages of ids as rows, and a table that a new leader builds | 34 bytes | Building it takes 18 s at the peak, at every failover. |
| The same, with a stored filter for each minute | 37 bytes, and eleven probes | A second stored format, and 70 MB to read at a failover. |
| **Pages of ids as rows, and a table that every keeper keeps up** | 34 bytes, a thirtieth of a row, and a probe | Chosen. It costs the table's memory on each keeper. |

Pages are ordinary rows, so cleaning, refills, a rebuild from shares and `recover` carry them with no code of their own, and the batch's format did not change.
They are heads and not bodies, since a large body becomes a value, which a keeper may lack. The open page lies in the ledger's row: a command then does one get and one put of a row that is always
in the open batch, and the transaction's undo covers the id like any other write.

**The table only gives hints.** It maps 42 bits of a hash to a page, and each hit is checked against that page. So it may hold too much, and nothing has to be taken out
when a command is undone or a term is lost. It must not hold too little, and there is one trap: a lost term's page 7 is not the next term's page 7. So what an executor has
taken in counts only for that executor (`Tenure`), and what is committed counts for all.

## Answers

A put's answer is 8 bytes, and is stored as it is. An answer with records can be megabytes.

| design | why not |
|---|---|
| Store it whole, up to a limit | A put with `prev_kv` would double its bytes. A deleted record would stay readable after Compact. |
| Run the request's reads again at the old revision | A range between two puts of one transaction saw a state that no revision has. |
| **Store a stub for each record: its revision, and a hash of its key** | Chosen. The record is read from the history, and only if a range could still return it. |

The price showed in the first test under load: where history is short, the repeated answer is soon `already carried out`, with the revision and the verdict but no records.

Rejections are remembered, or a late copy of a write could be applied after its client was told `key not found`. Those that only say that room was lacking are not.

## Time

Ids age by the monotonic time for which leaders have run, with gaps over a second left out. So no clock that is set, and no outage, shortens their life. A failover loses the time for which
the old leader had been idle, which only lengthens it.

Past the horizon an opaque id cannot be told from a new one. A UUIDv7 can, by its time: [request-ids-and-clocks](request-ids-and-clocks.md).
The examples first sent random ids. An independent review pointed out that a process which is suspended between two tries then writes twice. They now send UUIDv7.

## Receipts stay

Keepers resend a write after a failover by its receipt. Ids could do that only if every write had one, and then every write would pay what is measured below, where a receipt costs 11 bytes that are trimmed with their batch.
Receipts cannot serve clients, since they belong to one keeper's run. So both stay.

## With shards

An id is remembered by the shard that executes its write. To notice its reuse for a key of another shard would take a second commit, in a shard chosen by the id, and each write would then need two shards to be up.
That was not built. No write is doubled by it.

## What it costs

The store alone, on a crowded 32-core VM, in CPU time. Values are 16 bytes, so that only the headers count. Ids age as at 40,000 puts a second.

    cargo run --release -p records --example throughput -- DIR --keys 100000 --puts N --value-bytes 16 --request-ids

| µs a put | no ids, 1.5 million (two runs) | ids, 1.5 million (two runs) | no ids, 8 million | ids, 32 million |
|---|--:|--:|--:|--:|
| Executing, on the leader | 4.8, 4.9 | 6.8, 6.6 | 5.0 | 10.1 |
| of that, in order | 2.6, 3.0 | 4.5, 4.3 | 3.0 | 7.0 |
| Cleaning, on the leader | | | 0.9 | 3.9 |
| Applying, on each keeper | 0.7, 0.7 | 1.2, 1.2 | 0.6 | 1.7 |
| Flushing and the index, on each keeper | 2.2, 2.2 | 2.5, 2.5 | 3.9 | 7.2 |
| Bytes logged | 146 | 178 | 164 | 302 |
| Most memory, MB | 312, 314 | 355, 356 | 607 | 1,309 |

The last run fills the horizon, 26 million ids, and then forgets as fast as it learns. Against the run beside it, a write costs 8 µs more on the leader and 4.4 more on each keeper: **21 µs in all, or 6 to 7% of the 330 that a write of 8 KiB costs the cluster**.
That is a sum of parts, and an average over the run. A whole cluster was not run for eleven minutes at the peak.

A whole cluster on four crowded cores, at 3,000 writes of 8 KiB a second for 8 s, took 825, 927 and 859 µs a write without ids, and 863, 931 and 943 with them: 5% more, which is within its noise.

    scripts/cost --rates 3000 --empty --records 5000 --seconds 8 --brief --dir /dev/shm -- --request-ids

**A wrong guess:** I expected 3 µs, the cost of the first seconds. Most of the rest is cleaning. With only 100,000 records, the 900 MB of ids are nearly all the live headers, and each pass copies them.
A large store makes a pass far more seldom. If it matters, pages could be left out of a pass that comes within their eleven minutes.

**Another:** I expected a keeper to load 26 million ids in 2 s. It takes 18.6 s of CPU, mostly cache misses in the table. In the first version each waiting command loaded a piece, so a leader
that had just started would have made one run of that length. Now only housekeeping loads, 60 ms at a time, and writes with ids wait. It scans, since an independent review saw that thousands of lookups on a cold disk would also pass for a hang. Loading a table at a time would be faster. A keeper should also not be
chosen to lead while it loads.

**A hole that was closed:** no cleaning frees an id, so deletes of absent keys could have used up the room that cleaning needs on a full disk. They now have a ration.

## Checks

- `records/tests/records/ids.rs`: a seeded test against a twin that knows no ids, through lost terms, and one test for each limit.
- `sim --ids` is a mode of its own. Ids in the common workload changed the course of four scripted stories, which are tuned to it.
- Twenty mutants. `ids-forgotten-early` survived at first, because the failover in its test lengthened the id's life by more than the mutant took away.
- Once, by hand, on a `dev` cluster whose leader was killed after 200 s: both kinds of id had their first answers at 605 and 650 s. At 675 s the UUIDv7 was refused, and the opaque id was applied again.
- Once, with 1.6 million ids and all keepers killed: writes with and without ids resumed after 1.2 s.
- `verify/retries`: five real libraries, eight writers each, while keepers are killed six times with writes executed and unanswered.

| writes doubled, of those sent | Go | `etcd3` (Python) | `etcd3aio` | jetcd | `etcd3` (Node) |
|---|--:|--:|--:|--:|--:|
| The same retries, with the id under another name | 20 of 6,598 | 20 of 4,984 | 20 of 4,749 | 19 of 3,569 | 21 of 5,882 |
| With ids | 0 of 6,504 | 0 of 4,264 | 0 of 4,221 | 0 of 3,428 | 0 of 5,326 |
