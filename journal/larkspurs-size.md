# Larkspur's size, target by target

The table is of [the build that ships](#the-build-that-ships) where it says a3976d89. The sections before that one are of earlier builds.

We held each target for 250 million records, repair and separate machines against the journal. Three gaps had no known cause: a keeper that recounted for five minutes, cold writes below the disk's
rate, and ten machines at 1.35 times a8e91248. Two things had never been measured: the time left in `status`, and the index's size during a count.

## The targets

"Quiet" is ten nodes in memory on a quiet 32-core VM. "Ten VMs" are [described below](#ten-machines). A figure with a link to another entry was not measured again. No run had 2 TB.

| target | verdict | figure | method | limit of a miss |
|---|---|---|---|---|
| A page within 100 ms, also in the past and beside writes | Met to 20 million | At most 12 ms at 1 million, 22 at 10 million, and [39 at 20](counting-ranges.md#measured) | `verify/size`, quiet | Extrapolated to 250 million: 45 to 70 ms, and over 100 at worst |
| `count` is exact | Met | No wrong count | The same | |
| RangeStream at 500 MB/s | Met | 660 and 666 MB/s, ten times apart | [One stream](counting-ranges.md#measured), quiet | |
| Serve before the values are back | Met | 2.3 s at 70,000 records, 2.6 at 700,000 | [`scripts/repair`](serve-first.md#measured), quiet | |
| Rot delays only its own reads | Met | Not timed | [Tests](serve-first.md#how-a-request-waits) | |
| A million rows a second | Met in rows. In records, **missed** at 40 million | A record has two rows. 1.0 million records a second at 10 million, and 650,000 at 40 | `verify/size`, quiet; ten VMs | CPU: 6.6 µs a record on the leader, so its eight cores allow 1.2 million at best |
| A keeper at 1 GB/s | Met | 1,629 MB/s | `scripts/repair --records 800000`, quiet, one run | |
| An acceptor at 1 GB/s | Met | 2,801 MB/s | The same | |
| A rebuild from shares at 1 GB/s | Met | 1,220 MB/s, with the election | The same | |
| `recover` at 1 GB/s | Met | 1,134 and 1,100 MB/s | The same, twice | |
| Half of that under 10,000 writes/s | Met, as half of 1 GB/s | A keeper 697 MB/s, an acceptor 917 | [The same, with delays](repair-in-windows.md#measured) | |
| 80% of a link | Met | 85% of 500 Mbit/s for a keeper | [Ten VMs](plan.md) | |
| `status` shows the time left | Met | Within 2 s throughout a keeper's refill of 23 s, and an acceptor's of 24 | A pace of 20 MiB/s, asked every 2 s | |
| Scrub and `redeal` are paced by their end | Built | Not timed | | |
| A start waits for no scan | Met | It leads after 1.0 s at 40 million. A store of [250 million](index-at-size.md) opens in 1.7 s | Ten VMs | The check that follows [slows cold writes](#what-is-left) |
| The index does not swell meanwhile | Met | From 4.1 GB to 4.45 at most | Ten VMs, `du` every 4 s, under writes | |
| A pass over headers five times as fast | **Missed** | 370,000 to 405,000 records a second at 1 million, and 265,000 at 10. a8e91248 did [168,000](passes-over-headers.md) at 2 | `verify/size`, quiet | [One chunk at a time, and at size the lookups](passes-over-headers.md#what-holds-it). At 46 µs of CPU a record, 32 cores allow 700,000 |
| Deletes free space promptly | Met | 0.1 s at both sizes | [`verify/size`](counting-ranges.md#measured) | |
| A quiet clinic takes 1.2 times a third | Met | 1.15, 1.13 and 1.10 at 100, 300 and 1,000 inserts a second | `du` of an acceptor over 60, 30 and 20 s | |
| 250 million keys in 8 GiB | Met | 1.5 GB, without values | [One store](index-at-size.md) | |
| The peak's rate with a cold index | Met at 40 million small records | All of 40,000 and of 60,000 a second | Ten VMs | Not run again at 250 million |
| Ten machines at 1.5 times a8e91248 | Met in two runs of three | 1.32, 1.73 and 1.63 times, or 42 to 54% of plain TCP. Quieter VMs gave [1.51 to 1.54](#ten-machines) | Ten VMs, a3976d89 | In the run that missed, one keeper lost 40% of its CPU, and the leader slowed writes for it |
| At half that, within 10 ms of the ping | **Missed** | 16 and 18 ms above it. a3976d89, at 70 to 90% of its best: 25, 65 and 31 | Ten VMs | [Up to four hops between keepers](#where-the-time-goes), of 3 to 5 ms each. Not shown to be the network's limit |
| 1% loss refuses nothing | Met | None at 10,000 or 17,000 | [Ten VMs](ten-machines.md#speed) | |
| Links find their streams | Met | 110 MB/s at 35 ms | [One link](links.md) | |
| Power cuts and partitions | Met for data. The latency after the partition **missed** | None of 283,626 writes lost | [Ten VMs](#faults), a3976d89 | Its cause was not recorded. Those VMs keep unsynced direct writes |
| Forty machines at 85% of linear | **Missed** | 67% | [Forty VMs](ten-machines.md#forty-machines) | CPU: a forwarded write takes 640 µs, not 300, and the worst keeper lost 44 to 61% |
| `plan` within 20% | Met but for memory | Within 15%. Memory is up to half too high | [Ten VMs](plan.md) | It counts a full cache, which those loads did not fill |

## The recount that never ended

The keeper that [recounted for five minutes](index-at-size.md#what-is-left) would never have finished. `verify/size` now empties all keepers and waits for a quick page at each. With 4 million records, one keeper
of three was stuck in both of two runs. It read 33,000 blocks a second from its cache and 2,000 from files, so it was scanning the same rows again and again.

A bucket's limit grows with the number of buckets. A recount took its bucket out of the map, and compared the result with the limit of one bucket fewer. One time in five that limit is a row lower. A bucket that was exactly
full was then due again, but not large enough to be split. As the first that was due, it kept every later bucket from being split, so pages stayed slow. The tests had a fixed limit.

**We first took it for a slow pass,** and before reproducing it we had shared all three passes over the rows among threads: the recount, the census and the search for values' keys (`store/parts.rs`).
The index cuts a range at its block ends, without reading any. That stays, since a refill waits for the last two, and one thread needs minutes for each at 250 million. Its gain was not timed by itself.

| other option | why not |
|---|---|
| Count while the log is replayed | A row cannot tell whether its key has been seen. A lookup costs ten times what scanning it does. |
| Fetch the counts from another keeper | After a rebuild from shares nobody has them. |

With 40 million records on ten VMs, every keeper now counted all of them in under 0.4 s, within a second of serving. After a pass had trimmed the log, 10 million took 5.3 s on the quiet VM, and 1 million under a second.

## Cold writes

The leader saved 29,000 cold writes a second, on a disk that did 83,000 random reads alone. **We first suspected the way of asking the disk.** One thread, 120 blocks at a time, two runs:

| | reads a second | CPU, µs a read |
|---|---|---|
| A read that does not wait, then `fadvise`, as built | 15,000 just after the file was written; 73,000 | 12.5; 9.6 |
| `fadvise` alone | 65,000; 62,000 | 10.5; 10.7 |
| One `io_submit` | 62,000; 52,000 | 9.6; 10.5 |
| The same with direct I/O | 60,000; 57,000 | 3.9; 4.3 |

None is quicker, so nothing changed there. The leader's own metrics had the cause: it waited for the executor all of the time, while the part that needs an order was busy for 18%.
Runs never overlapped. One took the whole credit, and a second needed a megabyte of it, which small writes never have. [Our earlier try](index-at-size.md#what-we-got-wrong) had removed only the second obstacle.

A run now takes a third of the credit, but at least 128 commands or one full batch. With `cache_bytes = "16MiB"`, and the index dropped from the page cache four times a second, each write is one read of the disk:

| records of 32 bytes | offered | before | after |
|--:|--:|---|---|
| 8 million | 40,000 | all, p99 155 and 76 ms | all, p99 83 and 130 |
| 8 million | 60,000 | 47,200 | 59,400, none refused |
| 40 million | 40,000 | 29,100 and 34,000, on other VMs | all, p99 95, 49 and 73 |
| 40 million | 60,000 | | all, p99 117 |

The later build also has a new pace of credit. The disk of the last two rows did 134,000 reads a second alone. Loading the 40 million went from 123,000 to 234,000 a second, but the VMs differ by nearly as much.
The 24,000 to 40,000 of the store with 250 million keys came from an example that does one run at a time.

## Three smaller changes

8840f005 ran against 9a50a219 on the quiet VM. They differ in more than these, so none is timed strictly by itself.

| change | why | before | after |
|---|---|---|---|
| Rows are judged just before the executor needs them | It seeks each in all that was written since, which took 30% of its time in a pass | 1.7 s of it for a million records; passes at 362,000 to 377,000 a second | 1.1 s; 370,000 to 405,000 |
| The same at 10 million, one run | | 301,000 | **265,000** |
| A merge doubles its threads with its backlog, up to 16 | Merges take the most of a rebuild's CPU | 10 million records in 11.8 s | 9.9 s, one run |
| `recover` reads each folder on four threads | Nothing is rebuilt while it reads | 1,041; 1,047 MB/s | 1,134; 1,100 |

**The first did not make passes quicker.** We had taken the executor for their limit, and it was busy for only a third of the large one. On eight cores the second gained little: 61 s against 67, on other VMs.
In three of eight passes `verify/size` showed no time for the executor, perhaps because the lead had moved.

## Ten machines

One machine has no real links, and its ten nodes share one disk. So we had two questions:

1. [Ten machines](ten-machines.md) saved 1.35 times what a8e91248 did, and half of what plain TCP carried. Which resource runs out, and does today's build reach 1.5?
2. With 40 million records and a cold index they saved 30,000 writes a second. Do they save 40,000 now, and is the limit the leader's disk?

The method is that entry's, but with no delay added between the two sites. Two sets of VMs took 29 core-hours.

**The first set ran out of network.** Plain TCP carried 75% of the bytes of 40,000 writes a second. a8e91248 saved 12,700 to 14,200. Offered 22,000, 28,000, 34,000 and 40,000, ad8dbba0 saved 16,800, 10,400, 16,300 and 11,800.
In the two low steps the standbys sent almost nothing, and left their values to the leader.

The second set ran 4817236f, which paces its credit. Ping and stolen CPU are the worst keeper's. No thread of a keeper was more than half busy.

| | offered | saved | median, ms | ping, ms | stolen, % |
|---|---|---|---|---|---|
| a8e91248 | 15,000; 20,000; 20,000 | all; all; 17,500 | 43; 191; 272 | 26; 27; 30 | 33; 27; 17 |
| | 22,000; 26,000; 26,000 | **20,200; 20,800; 18,500** | 132; 254; 347 | 28; 33; 30 | 29; 24; 14 |
| 4817236f | 12,000; 15,000; 15,000 | all | 35; 40; 39 | 21; 22; 23 | 8; 19; 30 |
| | 22,000 | 19,800; 18,100; 20,900 | 45; 64; 65 | 33; 27; 28 | 37; 29; 37 |
| | 28,000; 30,000; 30,000 | 21,600; all; **28,000** | 134; 46; 69 | 29; 23; 23 | 33; 4; 15 |
| | 36,000; 38,000; 38,000 | **30,600; 32,100**; 25,900 | 110; 162; 119 | 32; 26; 27 | 26; 17; 19 |
| Plain TCP | 30,000; 40,000 | 100%; 92% | | 32; 37 | 27; 28 |

The ratio compares the best step of each run. The new build had four steps and the old one two, which favours the new.

## What is left

- **At 22,000 all three runs refused 4 to 18%,** and saved no more than a8e91248. Each time one keeper lost a third of its CPU, and in the log that we read the leader had slowed writes for it. We did not show that to be the only cause.
- **The check after a start competes with cold writes.** At 40 million it took 65 s, while ad8dbba0 saved 16,000 to 28,000 a second. It takes half of the cores, and has no pace. That was not run again with overlapping runs.
- After a rebuild from a trimmed log, a count of a large range still scans it until the recount has passed. At 250 million that would be over two minutes.
- Reads during a rebuild were not timed on a quiet machine. `scripts/repair --rate N rebuild` does it.
- A pass over headers looks each key up. With a cold index it can go no faster than the disk's random reads.

## The build that ships

One machine has no real links, and its keepers share one disk. So three questions need ten:

1. With paced credit back, how much do they save against a8e91248 and plain TCP, and where do the 16 ms above the ping go?
2. Does this build outlive power cuts and partitions there?
3. With a disk for each keeper, does the check after a start still slow cold writes at 40 million?

The servers were a3976d89's, and the method is [as before](#ten-machines), with four steps for each build. We replaced two starved VMs before the first run, and none after. **These hosts were the most crowded so far.**
A cell has the three runs. Ping and stolen CPU are the worst keeper's. No answer was wrong.

| | offered | saved | median, ms | ping, ms | stolen, % |
|---|--:|---|---|---|---|
| a8e91248 | 15,000 | 14,300; 7,300; 10,000 | 126; refusals; 893 | 27; 31; 30 | 26; 36; 23 |
| | 19,000 | 14,900; 9,100; 12,700 | 406; refusals; 490 | 39; 36; 35 | 16; 36; 14 |
| | 23,000 | **16,200; 9,500; 12,900** | 401; refusals; 600 | 35; 37; 34 | 26; 31; 19 |
| | 28,000 | 15,100; 9,000; 11,000 | 608; refusals; refusals | 35; 38; 30 | 33; 29; 36 |
| a3976d89 | 15,000 | all; all but 50; all | 46; 92; 55 | 21; 27; 24 | 13; 29; 19 |
| | 22,000 | 19,400; 15,400; **21,100** | 56; 127; 46 | 33; 31; 27 | 40; 38; 24 |
| | 30,000 | **21,400**; 12,800; 20,600 | 139; refusals; 248 | 37; 31; 27 | 43; 35; 23 |
| | 38,000 | 20,000; **16,400**; 9,500 | 1,292; refusals; refusals | 36; 26; 29 | 42; 23; 31 |
| Plain TCP | 30,000 | all | | 34; 35; 40 | 16; 16; 33 |
| | 40,000 | all; **39,200**; 34,500 | | 33; 35; 61 | 17; 19; 40 |
| | 50,000 | **46,000**; 37,900; **39,100** | | 44; 85; 84 | 18; 41; 38 |

Plain TCP's figure is the sum over its flows, none of which waits for another. A cluster goes at the pace of its slowest keeper: in each run the leader slowed writes for keeper-3.
**Far past saturation it can still save much less than its best.** The 9,500 was under that throttle.

### Where the time goes

Means in ms, from `slot_stage_seconds` and `request_seconds`, at 15,000 writes a second. That was meant as half of the best rate, and on these VMs was more.

| | first run | third run |
|---|--:|--:|
| The leader's ping to provider-b | 21.7 | 22.6 |
| From proposal until a standby has the slot. The leader's own sync, beside it, takes 2 | 9.9 | 7.7 |
| From there to the commit, beyond the ping | 4.4 | 6.5 |
| Applying | 0.9 | 0.7 |
| The rest at the leader: gathering a batch, executing and answering | 5.1 | 4.2 |
| **A write at the leader** | 42.0 | 41.7 |
| More at a standby, to pass it on and hear back | 6.4; 6.4 | 5.2; 12.6 |

So half or more of the excess is round trips between keepers: one before shares may leave, and another for the two writes in three that arrive at a standby. Disks are no part of it: a write and its sync took about 1 ms.
We did not ping between keepers under load, so we cannot say how much of those trips is the tunnel's. At 1,000 writes a second they took 4.4 ms and 2 to 3, and the leader's rest 2.8, which is 10 already.
The target would need shares to leave before a standby has the slot, which is a change of protocol. In the second run the leader lost 29% of its CPU, and its first trip took 21 ms.

### Faults

One run of `verify/machines -rate 3000 -cold 20000`, in which every node compacted in over half of the seconds. Of 681,963 requests none got a wrong answer, and every record was read back from every keeper.

| fault | result |
|---|---|
| All acceptors lose power | Every keeper saves writes 1.5 s after their start |
| All keepers | 1.1 s |
| All ten | 1.5 s |
| All ten, and two acceptors stay down | 1.6 s |
| Site-a is cut off for 12 s | **Missed: the usual latency after 13.5 s,** where 2 are promised |

Nothing failed from half a second after the heal. Medians had been 35 to 38 ms, and were 33 to 56 after a second. But after 2.5, 9.5 and 13 s all three rose to 58 to 68 for half a second, and the check allows 1.5 times the usual.
One keeper passed that in four more half seconds. That all rose together suggests a starved leader or acceptor, and the new leader was keeper-3. We had not recorded stolen CPU in this run, and did not repeat it.
