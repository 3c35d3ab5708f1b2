# The cost of a slot

## The problem

At 40,000 writes/s, [a write cost 350 µs](what-a-write-costs.md), and half of that lay between the leader's batch and the votes. A slot committed 9.5 ms later than the WAN allows.
1,000 writes/s took 2.3 cores. The aim was to halve those costs. **That was missed:** the peak gained 3% and a millisecond, and the light load 16%.

## Where it goes

One link by itself, with messages of 8 and 340 KiB (`cargo bench -p net` under `perf`), took 0.7 to 1.0 CPU seconds for each GB, at both ends together:

| the kernel | AES-GCM | all copies in user space | rustls | the allocator |
|--:|--:|--:|--:|--:|
| 50% | 19% | 8% | 3% | 5% |

In a cluster whose slots held 98 writes, about as at the peak, keepers' links had 24% of all CPU, and acceptors' network threads with dealing 11%.
Of those 35 points, copies were 3.5, rustls 1.4 and the allocator 1.6. The kernel had 16. This was on four cores of a busy machine.

At 1,000 writes/s no function of ours had 1%. A slot took 82 wake-ups, and each ran some 80 µs of code that had gone cold. So a light load costs what its messages do, and a heavy one what its bytes do.

## What was changed

**Several slots in one Accept** (4c6a700d, `keeper/term/gathering.rs`). Larkspur's acceptors are 0, 2, 10, 10, 20, 20 and 35 ms away, and a slot commits at the fifth vote.
Only the two at 20 ms need each slot at once. The leader times each acceptor's last four answers. Its shares may then wait for two thirds of the least gap between its answer and the fifth,
up to 10 ms or 512 KiB. They wait only if the next slot is expected within that time, so a lone write never does. Where acceptors are alike, or their times overlap, nothing waits.
An answer that is overdue counts at once, so the farthest acceptor stops waiting within a round trip of two others falling silent.
The word that a slot is secured never waits. So while the other site's standby is away, and each slot takes two rounds, less is saved.

**A small message leaves from the thread that has it** (afb1f9dc). Each message crossed the link's task and a stream's task, which for two of a keeper's three streams could be on another thread.
Now up to 64 KiB for an idle connection is written on the spot, and an acceptor's writer sends its own vote. The keeper's thread still hands its messages over: one wake-up serves
seven of them, and that thread works in order.

The same commit has the sender set the timer of an injected delay, which saves a wake-up and two reads for each delayed message. **That part is no gain for users.** With delays on, it stands in for
the writer's sending its own vote, which a delayed link cannot do. So the figures below include the writer's own sending only at the acceptor in the leader's site.

**No second thread for a quick disk** (28c635a0). A large batch's journal record was written by another thread, side by side with its values. If the last record took under 60 µs, the writer now does it itself.
That helps folders in memory, and may help a drive with a protected cache. An ordinary disk is treated as before.

## What it gains

A quiet 32-core VM, folders in memory, the `larkspur` delays, 100,000 records, `scripts/cost`. The builds ran in turn, and cells list each run. The second run of the old build lost some CPU to its host.

| offered | | eb1e3554 | with all three |
|--:|---|--:|--:|
| 1,000 | cores | 2.3; 2.8; 2.3 | 2.2; 1.9; 2.0 |
| | acceptors, µs a write | 692; 800; 645 | 501; 426; 413 |
| | links | 656; 707; 630 | 594; 516; 483 |
| | wake-ups a slot | 82; 81; 84 | 65; 66; 67 |
| | syncs a slot | 10 | 7 |
| | median, ms | 27.3; 28.1; 27.3 | 27.7; 27.1; 26.9 |
| 40,000 | µs a write | 342; 382; 345 | 348; 336; 327 |
| | acceptors | 71; 77; 71 | 67; 65; 62 |
| | links | 76; 87; 77 | 78; 77; 75 |
| | wake-ups a slot | 95; 98; 97 | 79; 78; 82 |
| | syncs a slot | 15 | 12 |
| | released, ms after the proposal | 6.8; 7.0; 6.5 | 6.4; 6.4; 6.3 |
| | committed | 29.8; 30.0; 29.9 | 29.1; 28.7; 28.5 |
| | median | 36.3; 37.4; 36.4 | 36.4; 36.1; 35.6 |
| | p99 | 82; 62; 70 | 58; 60; 58 |

Each by itself is known only from counts, at 1,000 writes/s on four cores of a busy machine, one run each. Counts of wake-ups there move by a fifth with the crowding.

| change | count | before | after |
|---|---|--:|--:|
| Several slots in one Accept | wake-ups of acceptors' writers, a second | 2,499 | 1,284 |
| | all wake-ups, and syncs, a slot | 83, 10 | 65, 7 |
| Sending on the spot, and the timer | wake-ups of all network threads, a second | 12,620 | 8,344 in one run, 13,211 in another |
| No second thread | wake-ups of journal threads, a second | 414 | none to speak of |

So at a light load nearly all of the gain is the first change's.

## What was not built

- **Our own TLS records.** rustls's unbuffered interface still copies each record into a new vector. Its kernel interface hands over the keys, and leaves framing, key updates and alerts to us. Neither has the exporter that
  renewals sign. The copies that would go are those within the first cache. The two that miss it, from the value and into the frame, would become misses inside AES. By the profiles above the gain is at most 6% of a write,
  and we expect half that, for some 350 lines that every byte from a provider would pass through.
- **Shares that leave before the standby has its copy.** A vote needs the word that the slot is secured, so that word would follow in a second message, and take a second sync. The commit waits for it just as long.
- **One checksum for a fragment.** It is summed for its frame and for the journal's record. Both together, on all ten nodes, are under 2%, and the second reads what the first has cached.
- **Fewer signatures.** There is one for each slot, at 0.2% of a light load. Commit points already travel with the next entries.
- **The acceptor's network thread writing to the disk itself.** It would save a wake-up, but a slow disk would then hold up the rounds that confirm reads.
- **Fewer slots.** A slot still costs about 5 ms, and 1,000 writes/s make 335 of them. 1.1 cores would need about 150, which adds 2 ms to the median.

## Wrong guesses

- We counted 42 copies of each byte, and expected them to be the cost. Most never leave the first cache.
- We expected a wake-up saved to be 80 µs saved. But that time is the message's work, which is done on some thread either way. Only a message that is never sent saves it.
- We took the simulator's seeds for a test of gathering. With a panic in its place, the first 100 seeds passed, since their acceptors are all equally far. A script now loses the leader and two acceptors while shares wait.

## What is left

- **Bytes.** Keepers send 5.0 bytes for each saved, and 0.67 of those go back to the keeper that the value came from.
- **Rounds that confirm reads** still go to all seven acceptors every 3 ms. With reads, gathering saves the syncs and the votes, but not the acceptor's first wake-up. They could wait likewise, by times that leave out the disk.
- A backup answers each entry twice, once when it has it and once when it is synced. One answer would save about three wake-ups.
