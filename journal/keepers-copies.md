# A standby and a disk have each batch before its shares leave

*Superseded in part by [the `secured` watermark](stranded-slot.md), which covers a leader that goes on alone. The backup now [syncs at once](bugs/a-copy-in-memory.md).*

## The problem

A slot that reached one or two acceptors cannot be rebuilt. With two others down, and two more that
may have forgotten or may lie, it cannot be ruled out either. At 391c1fb that stopped the log for
good after a power cut with two acceptors staying down, and after two kinds of double crash. The
scenarios in `verify/scenarios/undecided_test.go` lose the leader's last packets under load: with
that binary, six of six runs of those three recipes waited 90 s in vain. Once
[denials are doubted](signed-statements.md), the leader and one acceptor are enough.

A keeper that has the entry can propose it again, so the cure is to make sure that one has.

## The design

- The leader appends each entry to one standby, and releases its shares when that has answered and
  some keeper has synced it. The backup commits by reference and heads the feed's chain, so the leader
  sends each entry once, as before. Its disk is never waited for.
- **Only a commit displaces a standby's entries.** Raft's AppendEntries truncates at the first conflict.
  Here the older entries may be the only copies, and a restarted standby cannot tell a stale leader
  from a new one. So entries that do not continue the log wait in memory. The same place serves a
  standby that is catching up, and survives its starting over.
- A new leader drops its own older entries only once a quorum has accepted its opening.
- Recovery takes a copy only where the acceptors name its dealing, and has it voted for again. So
  safety rests on no keeper's disk.

We rejected one cheaper idea on paper: commit only after a keeper's sync, and call a slot free when no
keeper has it. A keeper's disk that was rolled back would then lose acknowledged writes.

## Sync first, or alongside?

37e2525 starts the sync and lets the shares go without waiting for it. 1ebfbaf waits.

Alongside cures a power cut only if the keeper's disk wins the race with the nearest acceptor. The
script `no_share_leaves_before_a_keeper_has_synced_its_entry` holds syncs up for 100 ms, and stalls for
good at 37e2525. That decided it. The costs, as medians of three alternating runs of `scripts/compare` (as of 2e486b3)
at c2b8786, with and without the wait:

| writes/s | median ms: 391c1fb | alongside | first | p99 ms | | | CPU µs a write | | |
|---|---|---|---|---|---|---|---|---|---|
| 200 | 23.0 | 23.6 | 23.6 | 26 | 29 | 29 | 7,806 | 8,844 | 8,217 |
| 2,000 | 25.1 | 25.6 | 25.8 | 31 | 32 | 32 | 2,209 | 2,281 | 2,238 |
| 15,000 | 29.8 | 31.1 | 34.0 | 56 | 68 | 208 | 619 | 616 | 632 |
| 20,000 | 38.1 | 38.4 | 42.4 | 92 | 95 | 220 | 536 | 521 | 524 |

On a second VM with a quicker disk, at 15,000, alongside had 28.2 ms and first 29.1.

## Making it cheaper

Timing each batch on the leader showed where the wait goes. At 15,000 writes/s the backup answers in
1.5 ms and the sync takes 1.2 to 2; at 200 both take 0.5.

- **The flusher stood still for 20 ms, three times a second.** Cleaning reads each segment through the
  page cache, and those pages were dropped when the file was reused. Now the maintainer drops them when it
  retires the file. Appends over 15 ms fell from about 24 in 8 s to 6, in two runs of three; the third had 50, in a stall of the whole disk.
- **Two messages too many.** A notice of each commit, and its answer, helped to put CPU 19% over at 200
  writes/s. The commit point now travels with the next entries, or within 10 ms, or at once for a read.
- **No gain:** batches of 1.5 ms in place of 3 (median 29.0 against 29.1, and 13% more CPU), and
  standbys that write 256 KiB at a time in place of 1 MiB (29.7).

## What it cost with the backup next door

Five alternating runs on a 32-core VM with all ten nodes on one disk, 391c1fb against 83ea1cd, which also
signs statements and watches for slow leaders. Medians and ranges, from
`scripts/compare --runs 5 --duration 8s OLD NEW`:

| writes/s | median ms: before | after | p99 ms: before | after | CPU µs a write: before | after |
|---|---|---|---|---|---|---|
| 200 | 22.6 (22.3–22.8) | 23.0 (22.7–23.2) | 27 (27–57) | 30 (28–127) | 7,506 (6,010–7,895) | 7,349 (6,901–7,524) |
| 2,000 | 24.2 (24.1–24.4) | 25.0 (24.9–25.1) | 28 (28–29) | 32 (29–33) | 1,817 (1,760–1,916) | 1,957 (1,881–2,004) |
| 15,000 | 27.7 (27.3–28.2) | 29.7 (29.1–30.2) | 84 (45–99) | 45 (40–155) | 532 (521–555) | 564 (553–573) |
| 20,000 | 30.6 (29.6–31.4) | 33.0 (32.0–34.3) | 65 (54–107) | 98 (61–148) | 464 (453–485) | 474 (456–489) |

The aim was 2 ms and 5%. **It is missed** by the median at 20,000 (2.4 ms), and by CPU at 2,000 (8%) and
15,000 (6%). On another VM, at 072b8ef, the load collapsed at 15,000 or 20,000 in two runs of three,
with up to 57,000 writes failed, and with 391c1fb in one of three; we suspect its disk, and did not confirm that.

In these runs the backup was chosen without regard to its site, and so was usually in the leader's.
One in the other site answers after 3.3 ms, not 1.5,
and at 15,000 writes/s the two runs that had one were 1.8 ms slower than the one like them that did not.

## What it costs now

The backup is now in the other site, since losing a site must not stall the log, and
[membership](membership.md) goes through consensus. The same command and kind of VM, 391c1fb against d0d583b.
No write failed in any run.

| writes/s | median ms: before | after | p99 ms: before | after | CPU µs a write: before | after |
|---|---|---|---|---|---|---|
| 200 | 22.3 (22.0–22.5) | 24.8 (24.6–25.3) | 27 (25–41) | 30 (28–89) | 6,467 (6,164–6,953) | 6,946 (6,794–7,496) |
| 2,000 | 24.1 (24.0–24.3) | 27.0 (26.8–27.4) | 28 (28–29) | 33 (31–34) | 1,787 (1,710–1,828) | 1,898 (1,837–2,115) |
| 15,000 | 27.8 (27.4–28.3) | 30.9 (30.8–31.7) | 76 (66–100) | 43 (41–135) | 557 (524–577) | 574 (549–590) |
| 20,000 | 29.9 (29.6–32.7) | 33.4 (32.8–34.2) | 64 (55–73) | 84 (53–118) | 474 (456–517) | 477 (463–503) |

**The 2 ms are missed at every rate**, by a median that is 2.5, 2.9, 3.1 and 3.5 ms longer. The round trip
to the other site is 2 ms, and no share leaves before it ends, so it uses up the allowance by itself. The rest
grows with the batch, which must be carried there and synced here.

**The 5% are missed at 200 and 2,000 writes/s** (7% and 6%), and met at 15,000 and 20,000 (3% and 1%). That is
close to the noise: three shorter pairs just before, on a busier host, had 7% at 2,000 and **6% at 15,000**, with
medians 3.3 and 2.9 ms longer. Those counted by thread, from `/proc/PID/task`. Their medians at 2,000 writes/s:

| threads | CPU ms a second: before | after | wake-ups a second: before | after | why |
|---|--:|--:|--:|--:|---|
| for clients | 398 | 467 | 3,802 | 4,408 | each of 300 connections is pinged twice a second, to find those that stall |
| the leader's disk | 34 | 100 | 227 | 1,961 | a sync for every batch, not one in 20 ms |
| the leader's own | 233 | 291 | 5,354 | 4,215 | not broken down; it now signs, and tends the backup |
| the standbys' links | 579 | 556 | 9,248 | 7,555 | see below |
| all ten nodes | 3,800 | 4,060 | 60,164 | 55,136 | |

We had suspected the polling for membership and health, the pings to acceptors, and dealing that waits for the backup.
The first two run at most a hundred times a second, and shares are already dealt during that wait. We found one
needless message: a standby acknowledged its feed for every slot, though that only makes room in a window of 32 MiB. It
now does so every 2 MiB, or at the heartbeat (d0d583b). Its gain was not measured alone. The clients' pings and the
leader's syncs each cure a stall, so they stay.

Three runs at the peak (`git show 2e486b3:docs/performance.md`) met a busy host, on which both builds missed 50 ms.

We looked again for a cheap way under 2 ms, and found no safe one. The fifth vote comes from provider-b, so one of its shares would have to leave
before the backup has answered. After a power cut, that one holder, two acceptors that stay down and two doubted denials make five, and the slot has no copy:
the very stall that this design cures. A backup next door saves the 2 ms, and [stalls when its site is lost](checking-p7.md). The miss stays.

Not tried: syncing a run's clients' batch ahead of the cleaning batch behind it, which would halve the bytes that shares wait for;
leaving the leader's thread asleep while a batch gathers; and sparing the copy that puts the configuration's version before each command.

## What is left

- With the leader alone, a slot in flight had no copy, and two crashes then stopped the log. Waiting longer for the standbys did not cure that.
  [The `secured` watermark](stranded-slot.md) does, and that page lists the stalls that remain.
- If the only standby is alive but its link is slower than the load, writes wait up to 350 ms in turns.
