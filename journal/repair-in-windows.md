# Repair in windows

At a8e91248 every repair was slow for a reason of its own. An independent measurement, in memory on four cores:

| repair | MB/s of records | at 2 TB | cause |
|---|--:|--:|---|
| A keeper, under load | 35 to 65 | 9 h or more | One request out, and a pace that fell to an eighth |
| An acceptor | 201 | 2.8 h | The pace's ceiling, and one job |
| From shares | 205 to 530 | 2.5 to 5 h | All seven acceptors in lockstep; all headers reread for each 4 million values |
| `recover` | 145 | 4 h | One thread |

The aim was 1 GB/s for each in memory, half of that beside 10,000 writes/s, and at most a fifth more on p99 at the peak.

## The design

**Pages leave in order.** A file of values must ascend, so each page that is written out of turn begins a new file. Every repair therefore
has a window of pages, which end in any order and are handed on in order. The price is that one slow page holds up the window.

**Two mechanisms, not one.** We set out to write one. `Pull` serves both repairs that ask other nodes, since a keeper is only a source
with a threshold of one. An acceptor's refill is pushed: its source is the local disk, and its pages are ranges of slots whose size is not
known until they are read. Fitting that into `Pull` would have made every rule about sources optional, so it has a small `ReadAhead`. The result is
more code than before, not less: about 1,800 lines for 1,070.

| choice | other option | why |
|---|---|---|
| Ask three acceptors, and one more if needed | Ask all seven | Seven links then carry 7/3 times as much. A forger or a gap costs a page one more round trip. |
| Each source may owe a round trip and 0.1 s | `PageSize` with several pages out | That controls the size of a page. On paper its depth swung between 1 and 16 at 20 MB/s, with a second of queue. |
| A source that is four times slower is a reserve | Use all in proportion | Its pages would hold up the window. In the model, a source of 50 kB/s to 20 MB/s beside one of 200 costs under a fifth. |
| What overflows a page waits for the next sweep | Split the page | A keeper does not know the sizes of what it lacks. Splitting a page with open requests was the most intricate part of the first draft. |
| The asking keeper sets the pace | The serving one, as before | Two sources would each have allowed the full rate, and a wait for the pace would look like a slow link. |
| Committed headers first, after both sites are lost | Pipeline the fetch of shares with fragments | That fetch goes to all seven, and includes values that have died. A keeper that is whole still fetches as before, since keys cost a pass over the index. |

A read that needs a missing value can later go to the front of the window as a page of its own. It would wait 0.1 s at most behind what a source owes.

**Keys.** A rebuild needs each value's key, in the order of addresses, and the index is in the order of records' keys. Rebuilding in the index's
order would make every read of a fragment a random one. Sorting on disk takes 12 GB at 250 million, full of keys that must be erased. Rebuilding without
keys needs five fragments to outvote two liars. So the search stays, on the index: 16 passes at most, each beside the rebuilding of the last. One value
that no keeper has now costs up to a whole pass, where its header was sometimes found at once.

**The pace.** Its ceiling went from 200 MiB/s to 4 GiB/s. A rate that is not used proves nothing, so it rests at 200 MiB/s and grows only while it holds a
repair back. Its floor is now what ends in `repair_time`: 278 MB/s for 2 TB. A liar can ask to be refilled for ever, and with the new ceiling would have
had the leader's whole link. So each peer gets four copies of the records at the full rate, and then what it got before.

## Measured

`scripts/repair --dir /dev/shm` on a quiet 32-core VM, with records of 8 KiB. Each figure is one run, in MB/s of records, from the start of the process to its
being in service. So each includes about 0.3 s for a start, and a rebuild about 2 s for its election. No run gave a wrong answer or had a failed write.

| idle | a8e91248, 80,000 records | now, 80,000 | now, 800,000 | with one writing thread, 800,000 | the same, untrimmed |
|---|--:|--:|--:|--:|--:|
| Keeper | 190 | 696 | 1,050 | 720 | 1,105 |
| Acceptor | 201 | 1,249 | 2,977 | 3,036 | 2,746 |
| From shares | 198 | 251 | 702 | 568 | 737 |
| `recover` | 263 | 695 | 942 | 518 | 631 |

From the small size to the large, a rebuild gains 877 MB/s and `recover` 980, so both are just short of the aim. The maintainer is still the busiest thread of a refill.

With the `larkspur` delays. "Before" is the p99 of writes while the node was down, in ms:

| | writes/s | records | MB/s | p99 before | p99 meanwhile |
|---|--:|--:|--:|--:|--:|
| Keeper, with a minute's memory of latency and one writing thread | 10,000 | 600,000 | 284 | 60 | 79 |
| Keeper | 10,000 | 400,000 | 697 | 56 | 77 |
| Keeper | 40,000 | 250,000 | 456 | 74 | 120 |
| Acceptor, with a minute's memory | 10,000 | 600,000 | 1,084 | 36 | 66 |
| Acceptor | 10,000 | 400,000 | 917 | 37 | 53 |
| Acceptor | 40,000 | 250,000 | 688 | 69 | 69 |

**The aim for p99 is missed:** it rose by 35 to 62% in three of the four last runs. The medians hardly moved. These refills last a few seconds, so p99 may be
that of the node's joining. We did not separate the two.

## What we got wrong

- **We took the backing off under load for a real queue.** With keeper-b1 away, writes take 52 ms and not 30. The signal compared that with the quickest write of
  the last minute, so the keeper's absence held its own refill at the floor. It now remembers three seconds.
- **A window of 0.1 s was too small for a slow link.** A keeper's link has three streams, which take 256 KiB in turn. One page of 64 KiB at a time used one of
  them: 410 kB/s of 1,200, and `TestAStandbyIsRefilledOverASlowLink` failed. Below 2 MiB, a window may now queue for a second.
- **We expected the links to be the next limit.** It was the maintainer, which wrote all supplied values at 1.15 s for each GB. A large batch is now written in
  two halves. The second begins a file that the next batch goes on in, so files stay about a batch long.
- **We checked the room twice, by two measures.** Values that fitted by their lengths were rebuilt and then dropped by their weights, for ever. A story of the simulator caught it.
- **We expected the seeds to catch a leader that also fetches uncommitted slots without fragments.** It loses nothing: its term is stuck, and the next fetches them. That took 17 s, so a story now bounds the time.
- **Our first script trimmed the log with `redeal`,** which puts every value into the untrimmed log again. It measured the feed, and not the fetch.
- **`missing_values` stayed at 65,536 of 1.5 million,** and we first suspected the feed. The comparison with the files took one step for each turn of the maintainer, and
  decoded a block of the set for every address: 2 µs each, hardly faster than the values came.

## The count after a start

It held one snapshot throughout, which kept every table that was merged meanwhile: at 168 million rows the index grew from 23 to 38 GB.

| option | why not |
|---|---|
| Save the live values with each checkpoint | Over 1 GB each time at 250 million, and the index must still be checked before cleaning |
| Count from the headers | They hold all small records too, and check nothing of the index |
| Let go of tables as the scan passes them | Those ahead of it stay pinned |
| Hold merges back | Writers would wait |

It now moves to the present snapshot between steps, and looks up again each key that was written behind it. So its sums are always those of one snapshot,
and the check against the log's totals stays exact. It scans 16 rows for each such key before it moves again, so writes cannot starve it.

Rows come in no order of address, and adding one address rewrote a block of 256. They now wait in 256 heaps, up to 8 million in all, and go in by the heap.
It still runs on one thread. No start waits for it, but cleaning and an acceptor's refill do.

**It is no faster.** From a keeper's start to the end of its count took 0.56 s at 200,000 records and 3.8 s at 2 million, where a8e91248 took 1.8 s. Those were loaded in
the order of their keys, where the heaps gain nothing. The maintainer now also checks the buckets of ranges' counts in the same turns, which is most of the difference:
at 700,000 on a busy machine it took 1.6 and 1.8 s, and 0.9 and 1.0 with that check put off, against 0.8 and 1.5 at a8e91248. We left the order, since pages at past
revisions scan until their buckets are checked. The index's size
during a large count was not measured again; a test shows only that the snapshot moves on.

## What is left

- A standby's feed of the untrimmed log comes from one keeper, through one job.
- Nothing was measured on a real disk or on separate machines. There one TCP stream carries 72 to 155 MB/s, so `streams_per_link` sets the rate.
- The signal goes by the quickest write, so it does not see a longer tail.

## The design in short

A repair has several pages under way, from the quickest sources, and hands them on in order, since files of values are written in order.
On a slow link an answer can take any time, so a request counts as lost only once a later one is answered. Pages of shares are short, since heartbeats queue behind them.
