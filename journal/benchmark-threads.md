# The benchmark's threads

**Problem.** The generator must offer 120,000 requests a second of 8 KiB without blurring the latency
that it measures. The first version had one thread for each 20,000 a second, and fell behind.

**Setting.** A 32-core VM that was also compiling, TLS on loopback, 300 connections, two inserts to a
read, 5 s a run. The server checked nothing and discarded the inserts.

**A wrong guess.** The profile was flat, with 19% in wake-ups and context switches, so work stealing
looked like the cause. "bench: try a runtime for each sending thread" (ac78af6) gives each thread its
own runtime and connections. Six runs of each, alternating, at 120,000 a second on 10 threads:

| | p99 of writes, ms, best run first | cores, in the runs under 20 ms |
|---|---|---|
| one work-stealing runtime | 0.9, 1.1, 1.1, 2.3, 167, requests failed | 7.3 to 7.6 |
| a runtime for each thread | 0.7, 1.8, 2.3, 17, 209, 817 | 6.4 to 7.1 |

The bad runs of both came while other programs filled the machine. Separate runtimes saved about 7%
of the CPU, did nothing for the tail, and needed more code, so they went.

**The real cause** was too few threads. A request costs about 60 µs, over 40% of it in the kernel,
which on loopback includes delivering to the server and waking it. The default is now a thread for
each 12,000 requests a second, and the report says how late requests were started: p99 0.24 to 0.66 ms
in the four good runs above.

**Memory.** With the server frozen for 12 s at 120,000 writes a second, the peak was 711 MB. With
`--keepalive 1m --timeout 2s` and a 7 s freeze it was 2.5 GB, well past `--memory`; the likely reason
is that timed-out requests stay queued on a frozen connection that is still in use. Hence the advice
to keep `--keepalive` below `--timeout`, as the defaults do.
