# Refused threads, and a container's memory

## Threads

**Problem.** At a limit on processes, keepers aborted. tokio's `spawn_blocking` queues its work if the kernel refuses a thread, but panics if that runtime's pool has none. Each reactor has a runtime, and idle threads ended after 10 s.

| option | verdict |
|---|---|
| A pool of our own | Every call site would change, and `tokio::fs`, `lookup_host` and new code would still panic. |
| Never end idle threads | Simple and certain, but after one burst the node would hold all of its container's processes for good, and could open no shard. |
| **An empty task every 20 s, and idle threads end after 60 s** | Chosen. It covers every caller, and costs one to three threads for each runtime. |

Long-lived threads wait until the kernel grants them, and helpers' work is done by their caller (`resources::threads`).

With 24 threads to spare and 300 readers, all three keepers stood at their limit of 66, answered 2,971 calls and failed none.

**Left.** A runtime that is refused its first threads ends the node with tokio's panic. Runtimes begin at the start, except that of a monitor port which was busy then. [A patch](attempts/await-room-for-a-runtime.patch) has a runtime wait for room first. It has not been tested. A process that is frozen for over 40 s may lose a pool's last thread, and would abort if another took its place at the limit just then.

## Memory

**Problem.** A keeper in 512 MiB was killed with 16 MB of records, because its cache grew towards 1 GiB. The one place that read a limit knew only the root of cgroup v2.

The limit is now the lowest of the machine's memory and of every group above the process, in v1 and v2. The cache gets at most half of what lies beyond 500 MB, since jemalloc keeps freed memory for minutes.

On a crowded machine, with 60,000 records of 8 KiB loaded at 8,000 a second and then read and overwritten:

| limit shown to the node | cache | keepers' peak | an acceptor's |
|--:|--:|--:|--:|
| 650 MB | 75 MB | 517 to 556 MB | 39 MB |
| 1,100 MB | 300 MB | 522 to 541 MB | 39 MB |

So the base of 500 MB is about right, and a keeper needs 600 MB. The limits were shown through a preloaded library, and the kernel did not enforce them.

**Left.** Five pools of small things shrink with the memory. The pools for responses do not, since one response of 256 MiB must fit. Neither do the queues between nodes. A flood can therefore still exceed a small limit. One budget for all of them would end that.
