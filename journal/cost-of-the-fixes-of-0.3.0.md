# What the fixes of 0.3.0 cost

695f1ae6 against a9b73899, in turn, three times each, on one otherwise idle VM of 32 cores. Every folder is in memory, so this says nothing of disks. No answer was wrong. Each cell has all three runs.

    scripts/measure --wan --dir /dev/shm --load 100000 --workload zipf,peak --rates 40000 -- --warm-up=1s --duration=3s --timeout=3s
    scripts/measure --wan --dir /dev/shm --down keeper-b1 --workload zipf --rates 10000 -- --warm-up=1s --duration=2s
    scripts/measure --wan --dir /dev/shm --fault kill-leader@3 --workload zipf --rates 40000 -- --warm-up=1s --duration=5s

| | | 695f1ae6 | a9b73899 |
|---|---|--:|--:|
| 40,000 writes/s | median, ms | 34.9; 34.3; 34.3 | 34.9; 35.0; 34.8 |
| | p99, ms | 47.5; 53.8; 46.2 | 50.5; 49.4; 57.3 |
| | CPU for a request, µs | 371; 357; 350 | 372; 371; 370 |
| The same, and 20,000 reads/s | a write's median, ms | 38.3; 35.9; 35.3 | 39.1; 39.0; 38.2 |
| | a write's p99, ms | 68.2; 55.8; 53.9 | 92.7; 63.1; 59.3 |
| | a read's median, ms | 28.1; 27.5; 27.3 | 29.8; 30.0; 29.5 |
| | a read's p99, ms | 39.7; 38.7; 37.4 | 45.4; 46.0; 41.2 |
| | CPU for a request, µs | 327; 309; 306 | 336; 333; 329 |
| keeper-b1 down, 10,000 writes/s | median, ms | 27.6; 27.1; 27.2 | 49.6; 49.3; 49.7 |
| | p99, ms | 30.8; 30.4; 30.2 | 55.0; 55.0; 55.5 |
| The leader is killed at 40,000 writes/s | longest gap, ms | 193; 179; 152 | 173; 188; 181 |
| | writes that failed | 1,545; 1,341; 1,237 | 1,268; 1,508; 1,229 |

- **With the other site's standby down, a write takes 22 ms more.** That is the second round, which lets the log serve after the loss of a site and an acceptor (K136).
- **With reads beside the writes, a read takes about 2 ms more, and a request about 8% more CPU.** Those lie outside the old build's runs. The likely cause is the audit trail's file, but no fix was timed by itself.
- With writes alone the medians differ by 0.6 ms and 4% of CPU. The runs of the two builds overlap.
- A failover takes as long as before.

## After the last fixes

The first command again, a day later, with f9c9561e.

| | | 695f1ae6 | f9c9561e |
|---|---|--:|--:|
| 40,000 writes/s | median, ms | 34.6; 34.8; 34.5 | 35.3; 35.2; 35.5 |
| | p99, ms | 54.6; 49.7; 44.6 | 52.8; 54.2; 50.4 |
| | CPU for a request, µs | 388; 364; 361 | 402; 388; 390 |
| The same, and 20,000 reads/s | a write's median, ms | 38.5; 37.6; 37.6 | 41.8; 41.3; 39.1 |
| | a write's p99, ms | 100.0; 56.4; 52.1 | 93.6; 63.5; 61.1 |
| | a read's median, ms | 28.5; 28.5; 28.4 | 30.7; 31.0; 29.6 |
| | CPU for a request, µs | 327; 324; 327 | 342; 341; 336 |

So the last fixes added nothing that these runs can show.

## Above the peak

An earlier comparison, of 695f1ae6 with 3ce4d0e7, used the first command with `--rates 40000,60000`. At 40,000 it found 376 to 383 µs a write against 359 to 380, and with reads 318 to 325 against 310 to 318.

| | | 695f1ae6 | 3ce4d0e7 |
|---|---|--:|--:|
| 60,000 writes/s | median, ms | 42.7; 40.5; 40.1 | 46.9; 47.6; 46.0 |
| | p99, ms | 81.7; 65.0; 61.2 | 75.5; 79.8; 75.8 |
| The same, and 30,000 reads/s | thousands saved each second | 50.4; 59.1; 60.4 | 48.8; 60.7; 59.6 |
| | requests that failed | 18,659; 0; 0 | 13,813; 0; 0 |

Real disks, restarts, backups and restores were not timed.
