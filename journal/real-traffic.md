# Measuring real traffic

**Problem.** The old page (`git show 2e486b3:docs/performance.md`) led with 40,000 writes/s, from our own generator, on a small store,
with the keepers' folders in memory. An independent check with a stock client, a loaded store and one real disk got 20,000, and saw most
realistic loads refused in part. The page had also grown to 200 lines about a dozen commits. [docs/performance.md](../docs/performance.md) is now
written whole by `scripts/performance`, verdicts included, so it cannot be kinder than its runs.

## Two generators

`verify/traffic` sends the same workloads as `blindlog bench` through etcd's Go client. They share only the format of keys and values,
so either checks what the other wrote. We did not extend `verify/load`: it waits for each answer, and its checker searches histories of four keys.

- **A scan must be complete.** Each row proves itself, but a row that was left out does not. Both checkers take a scan to say
  that every other key that they know of in its range was absent. Within one run they cannot miss a record that they never saw.
- **A range delete is counted first**, in the same transaction. Asking for the old values would have checked more, and made it a different load.
- **The Go client collapsed by itself** at 45,000 requests/s in five tries of seven, 2 s late and using only 2 to 3 cores. A stall piled up
  calls, and they grew the heap by gigabytes, of [pages that the VM is slow to supply](pages.md). Touching the heap first was not enough.
  With at most 10,000 calls under way as well, it keeps up. Calls that wait still count from when they were due.
  It costs about 140 µs a request there, and its collector makes it late.
- **`bench` costs 55 µs a request, down from 60**, since it wakes its senders at most every 250 µs. The rest is flat: a third is the kernel,
  and making and checking values is 3%. On 30 connections it takes 48, but 300 are more like a hospital, and harder on the keepers.

## What the run at 9f59fc1 showed

It took 31 minutes on one VM with AMD cores, part by part, and met no aim. No answer was wrong.

- **The disk is the limit, and compaction is most of its load.** Alone it takes 1.5 to 2.2 GB/s of synced writes. A write of 8 KiB is 44 KB
  on ten nodes, so 20,000 a second are 0.9 GB/s, but the nodes then read and write 2.4 to 2.7. A compactor reads whole files to copy the few values
  that survive: on another VM, with a tenth surviving, keepers wrote 676 MB/s and read 648. The median is 36 ms at 10,000 and 87 at 20,000.
- **Against 391c1fb** it refuses nothing up to 20,000, where 391c1fb refuses 9 to 21% at 15,000. But it holds no higher rate within 50 ms. 391c1fb had p99 34 and
  36 ms at 10,000 in two runs, and 255 in the third; today has 58 to 76. A step of five seconds sees only a part of 391c1fb's lap over cold records.
- **CPU at the peak is 0.82 of 391c1fb's**, not 0.6. Neither build held that load there, and a build that falls behind batches more.
- **Overload** keeps 45 to 110% of the best step's rate.
- **The host was busy for the runs in memory.** The VM's CPUs waited 1,052 s for the host's during the 133 s of mixed traffic, 299 s of the leader's kill,
  and 170 s of the ladder and of two of the three peaks. Even `bench` was up to 766 ms late, so those rows show the machine more than the store. During most runs on the disk it was 1 to 65 s.
- **The stock client** takes 8 to 10 cores at the peak, and was 48 ms late in its best run. So it cannot confirm 50 ms there on a shared machine.
- **Not measured:** the frozen leader and provider-a down (a bug in the script, since fixed), 5e6a9b9 with no delays (time), capped links, and three runs of anything but
  the first ladder and the peak. The watchers and the one connection ran on a disk that was already full, which says little about them.

With every folder in memory on a VM with Intel cores, at 92edc27, single runs of 30,000 records a second had p99 33 ms for overwrites, 57 on one connection,
33 for mixed sizes, 38 for transactions (refused in part in another run), 57 for the clinic and 106 for bursts. There 1,000 watchers added 12% CPU and no latency.
A few commits after 9f59fc1, on that VM while it did other work, single runs of the peak on 100,000 records went through the faults. A killed leader cost 0.8 s and 0.37% of
requests, with either client. A frozen one cost 0.9 s and 8.8%, of which about 3.5 are calls that `bench` sends it in the second before its keepalive runs out.
With provider-a down 7% were refused, but `bench` itself was 318 ms late, so that run decides nothing.

## Wrong guesses

- **Skip the dead bytes when compacting.** The disk alone does 70,000 reads/s of 12 KiB, so a gap of over 32 KiB looked worth a second read. That cut keepers' reads from 490 to 200 MB/s,
  but with one read at a time the compactor fell behind and writers waited: p99 100 to 470 ms at 20,000 a second, against 84 to 340. It would need many reads at once, which was not built.
- **A ladder can end at its first bad step.** In a first run, older builds were refused at their lowest rate, being in their first pass over the loaded records.
  Stores are now turned over by bytes saved, and a ladder ends after two bad steps. In that run today's build had p99 103 ms at 10,000 a second and 123 at 20,000, and etcd held 8,000 in one run of two.
