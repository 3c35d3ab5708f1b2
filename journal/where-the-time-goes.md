# Where the time goes at Larkspur's peak

The job is 40,000 writes/s of 8 KiB, on three keepers and seven acceptors with the `larkspur` delays, over 2 TB. These runs of aefc32b6 have the full rate and all ten nodes, but **at most 0.29% of the data** (700,000 records; 200,000 are 0.08%).
**No cluster of VMs was available,** so the nodes and the load share one VM with 32 cores, 125 GB and one disk. It ran nothing else, but its host took up to 8 cores ("stolen").

The load is Zipf overwrites of a store that is being cleaned. Times are in ms. A cell lists runs of 6 to 10 s on one cluster, or their range. No answer was wrong. **No run at the peak had p99 within 50 ms.**

## The time, and the limit

| folders | records | thousands saved a second | median | p99 | stolen cores | the limit |
|---|--:|--:|--:|--:|--:|---|
| **In memory** | **700,000** | 40; 40; 40 | **47; 44; 42** | **162; 93; 85** | 2.7; 1.2; 1.5 | 22 ms |
| In memory | 200,000 | 40; 40; 40 | 129; 56; 69 | 539; 112; 321 | 5.5; 2.7; 4.5 | 22 ms |
| In memory, a new cluster nine minutes later | 200,000 | 40; 40; 40 | 53; 38; 41 | 130; 82; 76 | 3.2; 0.1; 1.1 | 22 ms |
| Acceptors on the disk | 200,000 | 40; 36; 38 | 82; 461; 146 | 218; refusals; refusals | 3.2; 2.7; 2.8 | 56 to 105 thousand |
| All ten on the disk | 200,000 | **12; 16; 18** | refusals | refusals | 5.1; 3.7; 1.1 | 24 to 46 thousand |

- **Time:** 2 ms to the other site's standby and back, and then 20 to the fifth acceptor. The first row's median is 1.9 to 2.1 times that, and its p99 4 to 7 times.
- **Disk:** a write is stored 5.33 times, which is 44 KB, or 19 on the acceptors. Alone, the disk took 1,067 to 1,179 MB/s into new files, and 1,811 to 2,012 over old blocks.
- **CPU:** a write's AES, TCP and files need 65 to 98 µs (`scripts/roofline.py`). In the first row the nodes took 434 to 456. With the generator's 70, 32 cores would allow at least 190,000 a second, though [cores slow each other](the-limit-of-one-machine.md#the-roofline).

## The phases of a write

These are the saved writes of the leader's own clients, over 200,000 records. The columns for memory are of three traces, with 59,000 writes each and under 0.7 cores stolen. That for the disk is of one, with 12,800 of 40,000 saved.

| until | limit | in memory: median | p99 | mean of the slowest 1% of writes | all on the disk: median, p99 |
|---|--:|--:|--:|--:|--:|
| 1. It has gathered, run and been proposed | 0 | 4.9 to 5.0 | 25 | **25 to 31** | 38, 293 |
| 2. A standby has it, and shares leave | 2 | 5.8 to 6.3 | 16 to 24 | **12 to 27** | 30, 95 |
| 3. The fifth vote | 20 | 22 | 26 to 31 | 24 to 29 | 41, 119 |
| 4. The commit | 0 | 0.1 | 7 to 14 | 2 to 5 | 20, 126 |
| 5. The answer | 0 | 0.2 | 0.9 to 1.4 | 0.3 to 0.8 | 0.4, 2 |
| **All five** | 22 | 34 | 62 to 81 | 67 to 92 | 155, 408 |
| The whole call, as all keepers' clients saw it | 22 | 38 to 40 | 70 to 115 | | refusals |
| From the proposal: **half** have voted (four) | 12 | 22 | 35 to 48 | 27 to 49 | 67, 165 |
| Six have (86%) | 22 | 29 to 30 | 44 to 54 | 38 to 57 | 78, 188 |
| **90%, which of seven is the last** | 37 | 49 | 60 to 69 | 52 to 70 | 91, 201 |

Where slots commit together, a write is counted in the first. That moves up to 1.4 ms of the mean from phase 1 to later ones, or 10 for the slowest 1%, and 11 on the disk.

## What the nodes did

Seconds of their threads in each second, from one run each at 40,000 offered. The load is steady, so this covers the whole trace and not only the time up to the 90%. TLS counts as computing.

| in memory / all on the disk | computing | sending and receiving | in file calls | blocked on the disk | waiting for a core | asleep |
|---|--:|--:|--:|--:|--:|--:|
| The leader | 4.9 / 3.2 | 0.7 / 0.4 | 0.4 / 0.4 | 0 / 1.8 | 0.9 / 0.2 | |
| Its `keeper` thread | 0.66 / 0.50 | 0 / 0 | 0.02 / 0.03 | 0 / 0 | 0.11 / 0.02 | 0.21 / 0.45 |
| Its `flusher` | 0.19 / 0.06 | 0 / 0 | 0.10 / 0.13 | 0 / **0.60** | 0.04 / 0.01 | 0.67 / 0.20 |
| A standby | 3.3 / 2.5 | 0.6 / 0.4 | 0.4 / 0.3 | 0 / 1.7 | 0.7 / 0.1 | |
| An acceptor | 0.35 / 0.16 | 0.04 / 0.02 | 0.11 / 0.06 | 0 / 1.3 | 0.08 / 0.02 | |
| Its `writer` | 0.08 / 0.03 | 0 / 0 | 0.04 / 0.03 | 0 / **0.59** | 0.02 / 0.01 | 0.87 / 0.34 |

In memory, the leader's next run waited for a batch to gather (74% of the time), for clients (17%) and for earlier runs (9%). On the disk it waited for commits (60%), cleaning (20%) and earlier runs (12%).

## Why the last ones were last

- **The last acceptor is the farthest.** In memory `acceptor-7` voted last for over 99.9% of writes, 20 ms after the sixth. Of those, 15 are distance, and 3 to 4 are [on purpose](the-cost-of-a-slot.md#what-was-changed). No write waited for it. On the disk another was last for 29%.
- **The slowest writes waited at the keepers.** In memory, phase 1 has 46 to 63% of their time above the mean, phase 2 has 16 to 36%, and the acceptors 6 to 11%. What held them there was not found. On the disk they spent 346 of 421 ms in phase 1.
- **The slowest runs had a slower machine.** In the nine runs in memory, the median was 38 to 44 ms with up to 1.5 cores stolen, 47 to 56 with about 3, and 69 and 129 with more. No leader changed.

## What gave way

One run at each rate, over 200,000 records. On 300 connections, nearly all the excess was refused with `too many requests`.

| | thousands offered | saved | what gave way |
|---|--:|--:|---|
| In memory | 50; 60; 70; 80; 120 | 50; 54; **60**; 45; 45 | From 60 on, the leader waited for earlier runs 61 to 68% of the time, with 6 to 8 cores idle. Its `keeper` thread was 75 to 79% busy, and the executor's lock 57 to 69%. |
| All on the disk | 10; 15; 20; 30 | 10; **15**; 15; 13 | The disk. From 15 to 40 offered it wrote 1,050 to 1,440 MB/s. At 10 and 15, p99 was 160 and 264. |
| In memory, one connection | 40 | 21 | Not the log: the leader waited for earlier runs 2% of the time. The rest timed out, or were not sent or not taken. |

At 40,000 in memory, uniform overwrites had a median of 45 and p99 of 83. With 20,000 reads beside Zipf overwrites, those were 64 and 125.

## To repeat it

As root, with `perf`, after `cargo build --release`. The first command takes 57 GB of memory.

    P=zipf:40000
    scripts/phases --dir /dev/shm --records 700000 --load-rate 55000 $P:10 $P:10 $P:10
    scripts/phases --dir /dev/shm $P:6 $P:8:phases $P:6 $P:8:threads $P:8:phases $P:6 $P:8:phases
    scripts/phases --dir /dev/shm $P:10 $P:10 $P:10 peak:40000:6 uniform:40000:6 zipf:{50,60,70,80,120}000:6 zipf:80000:8:trace one-connection:40000:5
    scripts/phases --load-rate 30000 zipf:{10,15,20,30}000:6 $P:6 $P:6 $P:6 $P:9:trace
    scripts/phases --load-rate 45000 --keepers-in-memory $P:8 $P:8 $P:8
    scripts/disk alone:3 alone:3 alone:3 alone:30

**We first traced phases and threads at once** (`:trace`). Both such runs at the peak in memory saved only 27,000 and 32,000, with 8 cores stolen, and are left out. Traced apart, the medians were 38 to 41, as without tracing.
The traces on the disk and at 80,000 are still of that kind.

**Not measured:** 2 TB, or any store larger than memory; real links, and a disk for each node; runs longer than 13 s; the phases of a standby's clients, whose mean was 1 to 4 ms longer; the parts of phase 1; what each sleeping thread waited for.
These runs are slower than [a comparison with 0.2.0](cost-of-the-fixes-of-0.3.0.md#after-the-last-fixes) on a steadier VM, where the same servers had a median of 35 and p99 of 50 to 54. That had only 100,000 records, and runs of 3 s.

## What stands in the way

| of | stands | the measurement |
|---|---|---|
| The peak on one disk | The disk's rate, and writing each byte nearly twice | 79 to 85 KB written for each write, where 44 are stored. At that cost 40,000 need over 3,100 MB/s, and the disk alone took at most 2,012. |
| p99 within 50 ms | Waits at the keepers, before any share leaves | Phases 1 and 2 take 11 ms of the typical write, and 39 to 58 of the slowest 1%. Their limit is 2. The typical fifth vote is only 2 ms over its own. |
| More than 60,000 a second | The leader's runs, on cores that all nodes share | It waits for them two thirds of the time, though no stage is full. In a trace at 80,000, 11 threads waited for a core while 7 cores were idle. Why is not known. |
| Twice the limit of CPU | The nodes' own computing | It is 78% of their CPU, where the kernel's sending has 12% and files 10%. The whole is 4 to 7 times the limit. |
| A table at full size | A machine for each node | Three runs of one load had medians of 56 to 129 ms, in the order of what the host took. |
