# When to clean the log, and how fast

## The problem

No log may outgrow 2 GB or twice its live records, clients must not pause, and every byte rewritten
is dealt to seven acceptors again. The three pull against one another.

## The choice

(This was the first rule. It has been replaced: [cleaning-at-the-peak](cleaning-at-the-peak.md).)

Cleaning starts late, when garbage fills three quarters of the room under the limit, because a row
left longer is likelier to have died. From there each client byte buys `live / room left` bytes of
cleaning: enough to get through a log whose every live byte comes before any garbage. The pace is
capped at 16, so that deleting most of a large store slows clients instead of stopping them.

Overwrites of 8 KB rows, at 1/1000 of the default sizes (printed by
`the_disk_levels_off_within_the_bound_and_clients_never_wait`):

| rows | of them written to | peak on disk, of the bound | bytes logged per client byte |
|---|---|---|---|
| 20 | all | 69% | 1.00 |
| 120 (where 2 GB and twice the live bytes meet) | all | 80% | 1.66 |
| 120 | 2 | 85% | 2.78 |
| 500 | all | 83% | 1.51 |
| 500 | 2 | 89% | 2.50 |

At full size, 200,000 rows overwritten at random cost 1.73. A hot few over a cold many cost more
than the factor of two that a log exactly twice its live bytes would: slack is paid for in
rewriting. [Dropping the emptiest segments first](oldest-or-emptiest.md) was measured too.

Each batch states the log's and the live bytes after it. Counting them in the applier would take a
lookup per row on every keeper.

## Bursts

After a bulk load the first pass meets only live rows, and clients felt it. So cleaning now also
begins at a quarter of the room, at a pace just too slow to hold the log level. Bytes logged per
client byte over 1.2 million overwrites, and in the worst 10,000 (the `throughput` example):

| 8 KB records | threshold only | sampling the oldest entries (27da1b5) | early and slow (21c6898) |
|---|---|---|---|
| 100,000, uniform | 1.50, 1.9 | 1.50, 1.9 | 1.57, 2.1 |
| 100,000, Zipf 0.99 | 1.89, 3.7 | 1.89, 3.7 | 1.92, 2.8 |
| 200,000, Zipf 0.99 | 2.16, 3.8 | 2.16, 3.8 | 2.21, 3.8 |
| 100,000, a hot few | 2.19, 5.8 | 2.20, 3.7 | 2.21, 3.7 |

Sampling failed under Zipf: the very oldest rows were the popular ones, and hid the live stretch
behind them. Starting early costs a few percent, once. With 200,000 records it only shortens the burst.

## Wrong guesses

- History was first left out of the live bytes that earn the log its room, all of it. With 4 GiB of
  history allowed, a 1.65 GB store got almost no room, and logged 2.9 bytes per byte. The discount
  now stops at a fourteenth of the floor, which covers the short history of `dev`. It was
  also taken when there was no history; now the state machine says how much there is.
- Entries were first counted by their length. But a sync starts a fresh block, and under a light
  load each entry has its own, so 400 writes of 10 bytes broke a bound of 1 MiB without any
  cleaning. They now count in whole blocks. So inserts that arrive one at a time do leave garbage,
  which cleaning packs; inserts in full batches leave next to none. Single inserts of 8 KB waste
  too little to start cleaning. Much smaller ones must, or the disks would outgrow the bound.
