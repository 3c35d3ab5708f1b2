# Deletes on full acceptors stopped the log (ST1)

**How it showed.** Seven acceptors were low on space, and an operator deleted small records, as the runbook says to. After half a million
deletes nothing committed again. After a failover nothing could be read either.

**Who found it.** An independent search for bugs in 0acf3d4.

**Cause.** A delete adds header bytes, and they come back only when a pass over the log reaches them. Low space stopped only puts, so
deletes spent the reserve. Then the acceptors turned away every slot alike, also those that would have freed them. Each refused put took a slot too.

**Fix.** Every acceptor tells the leader its `Room`, and the leader goes by the fifth best, so two liars change nothing.

- Under half of the reserve, clients and the sweep of history have a small budget in each pass, and beyond it commands are refused. If there is too little garbage for a pass they go on,
  since only they can make more: one header segment's worth starts the next pass. The last of the room is the pass's alone.
- The leader proposes at most a quarter of the room in each heartbeat, cleaning included, and counts the last quarter of the reserve as no room.
  Acceptors take shares down to the last eighth. So what is in flight fits, and so does the slot that a new leader must commit.
- A refused command is answered at once, without a slot.
- A pass that low space began rests when there is room again, and does not forget where it was to end. Refused puts used to make the garbage
  that began the next one. Now a quarter of a segment of other garbage is enough while puts are refused.
- If a write finds the disk full all the same, the acceptor closes that shard and opens it again a second later.

**The reserve at 2 TB and 250 million records.** The headers are 40 GB, or 13 GB on each acceptor (40 with `shamir`). Clients are held with 512 MiB
left, beyond a sixteenth of the headers. The leader stops at 256 MiB. From the one to the other a pass needs:

| what | at most, with `shamir` |
|---|---|
| Rewritten and not yet trimmed: a header segment, and the one that is partly trimmed | 16 MiB |
| A window in flight, for all shards together | 64 MiB |
| The last command that was let in | 40 MiB |
| A file of values being compacted | 64 MiB |
| Together, of 256 | 184 MiB |
| New padding: on average 2 KiB for each 2,048 of the 500 million rows | 0.5 GB, of 2.5 set aside (0.8 with `ssms`) |

None of the first four grows with the data. Each further shard adds 16 + 40 + 64 MiB if all peak at once, and a third of that with `ssms`;
the leaders then slow down until the compactions end. Refused puts, which could take 0.8 GB during a pass, now take nothing.

**Tests.** `TestDeletesDoNotSpendTheAcceptorsReserve`, `TestNodesWithoutAByteFreeKeepRunningAndStartAgain`, and in the simulator `story::full_disks`.

**Cost.** An acceptor is low 0.8 GB sooner at that size (2.5 with `shamir`). After about half a reserve of deletes, further ones are let in a few megabytes at a time, and told to retry
for [a part of a pass](a-delete-that-waits-a-whole-pass.md), which takes ten minutes for 40 GB at 64 MiB/s. `Confirmed` and the keepers' messages changed, within version 8 of the peer protocol.

## An independent attempt to break it

**A small reserve wedged the log**, and the configuration accepted it. In the simulator a reserve of two or four batches left no room for a new leader's slot, or filled an acceptor's disk.
Eight and twelve were enough. A node now takes its reserve to be at least eight batches and eight header segments.
The tests are `story::full_disks::the_least_reserve_is_enough` and `a_reserve_too_small_for_a_batch_is_raised`.

**Deletes could starve** while one pass followed another. [The keepers' entry](keepers-filled-by-their-index.md#an-independent-attempt-to-break-it) has the cause and the fix, which holds for acceptors too.

`TestQuotaRefusesWritesUntilDeletesMakeRoom` with `ssms` takes about as long as before: 84 s against 85 for acceptors, and 49 against 34 for keepers, on a busy machine.
With eight such clusters on four starved cores each takes three minutes or more, with or without the fix.
By reading only: the hard state is rewritten within 64 KiB that its files already have, so a full acceptor can still store it.

## In the simulator again

Its passes were so quick that clients could not spend the reserve during one, and only a test of `records` noticed the mutant `clients-spend-the-reserve`.
`story::full_disks::clients_leave_the_last_room_to_a_slow_pass` keeps disks full under puts and deletes while cleaning crawls. With that mutant the room goes to nothing, and no delete gets through again.

## At the default reserve and segment size

The scenarios of ST1 and ST2 were joined and run once for each role, with one shard, on four shared cores. Disks were filled with small records, and puts were retried for 45 s.
Then 520 MiB of each disk was taken away, so that a reserve of 1 GiB was half gone, and records were deleted. Last, the leader was killed and the space given back.

| | acceptors, 1,224 MiB each | keepers, 2 GiB each |
|---|--:|--:|
| Records that fitted | 1,886,100 | 1,384,500 |
| Free when puts were refused, MiB | 1,035 | 1,463 |
| The least free while they were retried | 1,027 | 1,138 |
| Deleted | 315,000 in 65 s | 695,000 in 51 s |
| The least free meanwhile | 510 | 636 |
| Puts resumed after the failover | 0.6 s | 0.7 s |

No node stopped. **But the acceptors' column is no pass.** The first run on them, beside a compiler, failed the scenario's limit of a minute:
its pass of 570 MB went at 10 MB a second, with 513 MiB free all the while. It was then run again with a limit of four minutes, deleting a sixth of the records instead of half,
and that is the run in the table. The failure was a bug. [a-delete-that-waits-a-whole-pass](a-delete-that-waits-a-whole-pass.md) has its fix, and runs with the scenario's own limits.
