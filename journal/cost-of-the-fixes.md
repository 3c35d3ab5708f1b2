# What the fixes cost

0acf3d4 against f5501b7, which has the salts, the index check, the `secured` watermark, the accounts of space, the budget of work and the bounds on peers.
They ran in turn, three times each, on one otherwise idle 32-core VM with one disk. No answer was wrong. Each cell has all three runs.

    scripts/measure --wan --load 100000 --workload clinic --rates 1000,10000,20000 -- --duration 8s
    scripts/measure --wan --down keeper-b1 --rates 2000,10000 -- --duration 8s

| | | 0acf3d4 | f5501b7 |
|---|---|--:|--:|
| All up, 1,000 writes/s | a write's median, ms | 29.0; 27.8; 27.3 | 29.0; 28.9; 28.6 |
| | p99, ms | 56; 80; 62 | 74; 41; 58 |
| All up, 10,000 writes/s | median, ms | 51.6; 36.4; 33.7 | 38.2; 37.0; 36.3 |
| | p99, ms | 176; 51; 44 | 49; 45; 45 |
| | CPU for a request, µs | 251; 249; 228 | 242; 233; 230 |
| All up, 20,000 writes/s offered | saved each second | 17,439; 18,496; 7,655 | 11,194; 7,307; 7,652 |
| keeper-b1 down, 1,300 writes/s | median, ms | 26.8; 26.4; 26.1 | 51.4; 50.5; 50.3 |
| keeper-b1 down, 6,700 writes/s | median, ms | 28.7; 27.6; 28.1 | 55.4; 54.3; 54.2 |
| | CPU for a request, µs | 428; 381; 396 | 458; 448; 447 |

- **With the other site's keeper down, a write takes twice as long**, and about an eighth more CPU. That is [the second round](stranded-slot.md).
- With all up, and up to 10,000 writes/s, the differences are within the spread of the old build's runs.
- **Neither build carried 20,000 writes/s here, and the new one saved fewer in two runs of three.** The old build fell as low in its third, so three runs do not settle whether the fixes are the cause.

Restart time was not measured. Each bug's own entry has its costs in memory, space and availability.

## After the later fixes

0acf3d4 against 472a224, by the first command above, in turn and three times each. No answer was wrong. The run with keeper-b1 down was not repeated.

| | | 0acf3d4 | 472a224 |
|---|---|--:|--:|
| 1,000 writes/s | a write's median, ms | 27.7; 27.5; 27.6 | 29.0; 29.0; 29.2 |
| | p99, ms | 58; 46; 75 | 41; 48; 57 |
| 10,000 writes/s | median, ms | 39.8; 34.2; 34.4 | 39.1; 37.1; 37.1 |
| | p99, ms | 76; 45; 43 | 55; 46; 45 |
| | CPU for a request, µs | 238; 228; 236 | 260; 247; 257 |
| 20,000 writes/s offered | saved each second | 20,301; 20,029; 7,441 | 17,057; 15,420; 14,864 |

- A write takes about 1.5 ms longer at a light load, and a request 9% more CPU at 10,000 writes/s.
- **The new build never carried 20,000 writes/s, and the old one did in two runs of three.** In its third the old one saved half as many as the new. The cause was not looked for.

## After displaced shares and the fixes for overload

0acf3d4 against 63ed9be, by the same command, in turn and three times each. No answer was wrong.

| | | 0acf3d4 | 63ed9be |
|---|---|--:|--:|
| 1,000 writes/s | a write's median, ms | 28.2; 28.0; 27.3 | 29.0; 29.6; 29.0 |
| | p99, ms | 41; 70; 43 | 42; 49; 42 |
| 10,000 writes/s | median, ms | 48.2; 37.8; 36.0 | 38.7; 37.3; 38.2 |
| | p99, ms | 108; 75; 52 | 49; 46; 50 |
| | CPU for a request, µs | 265; 246; 243 | 267; 263; 262 |
| 20,000 writes/s offered | saved each second | 19,487; 20,031; 20,046 | 16,782; 14,613; 13,591 |

- The costs at 1,000 and 10,000 writes/s are about what they were at 472a224.
- **Offered 20,000 writes/s, the new build saved a seventh to a third fewer than the old, and refused the rest.** Its writes that succeeded had a p99 of 1.1 to 1.4 s. The cause was not looked for.

## What the round cost in the end

0acf3d4 against a338fa8, by the same command, in turn and three times each. No answer was wrong. No later commit touches the path of a request.

| | | 0acf3d4 | a338fa8 |
|---|---|--:|--:|
| 1,000 writes/s | a write's median, ms | 27.6; 27.2; 27.7 | 29.5; 29.3; 29.5 |
| | p99, ms | 36; 54; 55 | 39; 41; 40 |
| 10,000 writes/s | median, ms | 38.6; 33.8; 34.0 | 38.9; 37.4; 38.3 |
| | p99, ms | 57; 42; 41 | 50; 47; 47 |
| | CPU for a request, µs | 234; 232; 233 | 262; 260; 260 |
| 20,000 writes/s offered | saved each second | 14,384; 16,328; 20,022 | 6,846; 17,384; 14,638 |

- A write takes about 2 ms longer at a light load, and a request 12% more CPU at 10,000 writes/s.
- **Offered 20,000 writes/s, the new build refused some in every run, and in its worst saved only 6,846.** The old one carried them in one run of three. The cause was not looked for, and nothing was tuned.
