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
