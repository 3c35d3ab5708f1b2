# The targets for speed, measured at d5ae0616

[Later runs](the-disk-alone.md) found the cause on the disk, and replace these figures.

[The page](../docs/performance.md) had grown to 150 lines about three old builds. Now `scripts/performance` measures one build and etcd, prints a short row for each load, and makes the page from those rows.
`--servers` runs another build under the same generator, which is how a8e91248 was measured here.

The builds ran in turn on a quiet 32-core VM, part by part with `--print`. Time allowed three runs of the peak, the other traffic and the folders in memory, and **one of everything else**.
The peak was held for three minutes, not ten. 5e6a9b9 was not measured again; [its figures](real-traffic.md) are in `git show d5ae0616:docs/performance.md`. No answer was wrong.

| | a8e91248 | d5ae0616 |
|---|--:|--:|
| **The peak,** acceptors on the disk, 700,000 records: thousands saved | 40.1; 21.5; 20.5 | 30.2; 20.3; 40.1 |
| Median and p99 in the run that kept up, ms | 66, 126 | 51, 89 |
| µs a write in that run | 482 | 525 |
| Thousands saved over three minutes | not run | 26.4 |
| **In memory,** 1,000 a second: median | 26; 26; 26 | 28; 28; 29 |
| µs a write | 3,814; 3,234; 3,837 | 2,966; 3,151; 3,579 |
| 40,000: median | 42; 40; 44 | 36; 35; 37 |
| p99 | 57; 65; 59 | 50; 48; 51 |
| µs a write | 374; 324; 378 | 354; 359; 418 |
| 60,000: p99 | failures; 119; failures | 73; 73; 104 |
| The most saved, thousands | 54.0; 58.7; 52.2 | 71.9; 69.1; 60.0 |
| **All ten on one disk,** 10,000: p99 | 77 | 560 |
| Thousands saved of 15,000 | 11.9 | 12.3 |
| Of a burst of 40,000 overwrites | 6.6 | 10.2 |
| Of 40,000 inserts | 11.7 | 14.9 |

**Every target for rate, latency and CPU was missed.** Those for memory were met: 2,831 MiB for a keeper at most, and 141 for an acceptor.

- In memory the limit is 1.2 to 1.3 times that of a8e91248, where the aim was twice. A write takes about the same CPU, where the aim was half. A light load is 2 ms slower.
- With no delays on one disk, etcd v3.7.5 held 5,000 and saved 8,100 at most. blindlog saved 13,300 at most, and did not hold its lowest step of 10,000.
- Inserts were 651 MB/s on ten nodes, which is 42% of what the disk alone took for one second.

## This VM's disk, or the build

On [two other VMs](other-traffic.md), with 200,000 records, a8e91248 and builds before the last changes to compaction carried the peak in every run with default settings. Here both builds failed it in two runs of three, with cores idle.
The disk alone looked sound: 1,568 to 1,653 MB/s, and p99 2.3 ms in the acceptors' rhythm. But those probes last a second or two, and free no blocks.
Imports on four connections, which leave no garbage, kept up in all three runs by `bench`.

So we suspect a disk that slows under a lasting load or under cleaning. **The cause was not isolated.** Nor is a regression ruled out: with all ten on the disk, d5ae0616 had the worse tail at 10,000 in the one pair of runs.
d5ae0616 had paced credit and the changes to spare files, which were [taken back afterwards](final-checks.md). Either may have had a part, and the build without them was not measured.
The next step is a probe of minutes that also frees blocks, beside both builds on one VM.

The Go client's import of 20,000 a second on one connection failed altogether in its one run, with the keepers nearly idle. It had p99 44 ms on another VM. That too is unexplained.
