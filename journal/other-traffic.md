# Traffic other than the peak

Over 700,000 records these VMs' [disk is the first limit](the-disk-alone.md). The runs here have 200,000.

## The problem

Two landings had changed the write path, and only overwrites had been timed. The aim was that seven other loads hold too: p99 within 50 ms at 40,000 records a second,
with the acceptors on the disk and the keepers in memory.

A survey came first: a quiet 32-core VM, the builds in turn, 200,000 records, and 3 s of each load. Cells have two runs by `blindlog bench`.

| load | p99 of a8e91248, ms | of e469c044 | µs a record, a8e91248 | e469c044 |
|---|--:|--:|--:|--:|
| The peak | 73; 103 | 96; 73 | 435; 455 | 503; 495 |
| With 1,000 watchers | 70; 126 | 82; 76 | 451; 470 | 514; 508 |
| Compare-and-swap | 69; 94 | 67; 57 | 406; 427 | 495; 484 |
| FHIR sizes | 44; 47 | 44; 41 | 244; 267 | 299; 291 |
| Up to 1 MiB | 54; 58 | 62; 62 | 242; 256 | 294; 289 |
| 25,000 new, three reads each | 73; 80 | 169; 72 | 708; 697 | 736; 757 |
| An import on four connections | 46; 48 | 46; 44 | 240; 259 | 284; 264 |
| **Range deletes** | saves 32,100; 28,700 | 26,800; 27,900 | 466; 524 | 534; 494 |
| **One connection** | saves 27,400; 25,400 | 25,300; 27,900 | 215; 229 | 270; 266 |

Two loads could not be carried at all. The others miss where the nodes take about 20 cores and the generator 4 to 7.

## Ranges in transactions

The executor was 99% busy. A put's row is looked up before the lock, but a range was searched under it: in every run of the memtable, every level of the index, and each batch in flight.

| option | verdict |
|---|---|
| One ordered map of all writes in flight | Every put would pay for it under the lock, and the committed layers would still be searched there. Not built. |
| Look up only the committed rows ahead | The batches in flight remain, and there are more of them the slower the log is. Not built. |
| **Give each run the batches in flight too** | They never change, so any thread may search them. Under the lock only those sealed since are left. |

A run stops after some 800 ranges, and skips any of over 64 rows, since no client is charged for this work. The executor charges a range its search all the same.

Two smaller changes came with it, and were not timed apart:

- **An overtaken run keeps its look-ups.** [It used to drop them](executor-pipeline.md), which now hurts the runs that looked up most. It has the batches that were applied meanwhile, so it forgets only the rows that those wrote.
- **A count that covers no whole bucket is a scan.** One that crossed a fence used to go over every version in flight.

`throughput --keys 200000 --replaces 60000 --commands-per-run 50` counts and deletes two records and puts two. With only the look-ahead of ranges switched off and on, in turn on a busy machine,
a transaction held the lock for 37, 26 and 30 µs, and then for 12, 11 and 16. Its whole cost stayed at 29 to 43.

All three together, on a quiet VM, with 30,000 write requests offered a second, of which 10,000 are such transactions:

| | 4dc2b5d0 | with them |
|---|--:|--:|
| Requests done by `bench`, thousands | 21.1; 18.4; 19.0 | 30.3; 25.6; 29.8 |
| By the Go client | 20.3; 19.1; 20.0 | 30.4; 21.6; 27.6 |
| The executor is busy, % | 98; 99; 99 | 80; 72; 79 |
| p99 by `bench`, ms | failures | 180; 743; 198 |

The last two runs also had the eight threads described below, and the host took CPU during the second. So the load is carried, and **50 ms is missed**: the nodes take 21 cores.
The sweep still looks up each deleted key under the lock, which is the next thing to move.

**A test that saw nothing.** At first a run took the batches in flight when its thread began. In tests and in the simulator nothing can come between that and its turn, so a mutant of the rule for overtaken runs survived.
Now it takes them when it is made.

## One connection

A connection is one task. Its thread was 74% busy at 20,000 puts and ten scans a second (p99 42 ms, and 44 by the Go client), and 96% at 24,000 to 30,000.
The profile is flat: HTTP/2, TLS and the socket have 52%, sealing 10%, and the rest of the calls 30%.

The clients have limits of their own. `examples/bare` stores nothing, and answered after 31 ms here. One run each, with 40,000 offered:

| | calls allowed at once | `bench`, thousands a second | the Go client |
|---|--:|--:|--:|
| The bare server | 2,048 | 41, p99 193 ms | 19.7; 19.7 |
| | 4,096 | | 15.0 |
| | 12,000 | | 38.6, p99 199 ms; 36.5 |
| A keeper | 2,048 | 24.2 | 16.9 |
| | 12,000 | 16.4, on a busy host | 26.8 |
| A keeper that runs the calls on a second thread | 12,000 | 33.0 | 29.4 |

**So neither client holds 50 ms at that rate even with no store behind it,** and nothing was changed. The second thread did only 25,000 of 30,000 offered. It costs half as much CPU again at 20,000,
and would undo two bounds against hostile clients: a name's share of a thread, and that calls see what was read before more is. More calls multiply what one connection may hold.
Four connections carry the import, with half the CPU of the peak.

## Wrong guesses

- **We blamed the generator** for the one connection, from runs on a crowded machine. 4eeea9da gave its TLS and socket a task of their own, and the table's `bench` has that. Against a keeper it gained nothing
  (24,200, and 24,600 to 29,700 without), so it was removed.
- **Eight threads for clients, not four.** With three reads to a write the busiest was 85% busy. With eight, and spreading from 60% on, it was 45%, but p99 rose from 73 to 400 ms, and at the peak from 74 to 96. The machine has no cores for them.
- **We looked for a dear step in reads.** Finding and opening records is 21% of those threads' time under that load. The rest is the connection.
- **Tuning the Go client.** It takes 8 cores at the peak, and sends 38 ms late at p99. With `GOMAXPROCS=12` and with `GOGC=300` it was later, though those runs also had the eight threads.
- **Watchers needed nothing.** A thousand cost 2 to 3% of the CPU.
