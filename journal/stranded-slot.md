# SL2: a slot stranded on two acceptors

**How it showed.** After two crashes, or the loss of one site, `status` said that a slot could be neither rebuilt nor ruled out, and
no write was saved until a machine came back. The standbys only had to be slow just before. Overload was enough, and so was one site's
bad route, with no crash at all (CS1, PC1, PC2, K1, K2, K5).

**Who found it.** An independent search for bugs in 0acf3d4.

**The cause.** A leader whose standbys were late sent shares of slots that no other keeper had, or only its neighbour. If those reached
two acceptors, the next leader counted two holders, one silent acceptor and two doubted denials: five possible votes. Waiting longer
for standbys cannot cure that, since a slow one looks like a dead one.

**The fix.** The signed watermarks have `secured`. The slots below it are on the disks of the leader and of a standby in another zone, or five acceptors have their
shares. A vote is a share *and* stored watermarks that cover it. So if a slot committed, every prepare quorum has an honest witness that shows it
secured, and recovery drops all that lies beyond, whoever is silent. A neighbour's copy now simply secures nothing, so the rule about when it
may stand in for the backup is gone.

In release 0.2.0 a neighbour's copy [secured a slot again](six-votes.md), for one vote more. That was [taken back](bugs/a-site-and-one-more-acceptor.md).

The watermark is part of a vote, so an acceptor that has lost nothing must never show less than it acknowledged. A first draft kept it
only beside the last share, passed every test, and could lose a write. An independent check found these:

| what went wrong | now | mutant |
|---|---|---|
| A restart in mid-truncation took the watermark with the share | A promise stores it in the hard state first | `truncate-the-watermarks` |
| A repair stored blank watermarks | It stores the latest | `repair-without-watermarks` |
| Rot in the last share lowered it | A start moves it into the hard state | `rot-takes-the-watermarks` |
| A liar showed one term's watermarks beside another's opening | Only those of the latest opening's term count | `secured-by-any-term` |

**Tests.** `lone_leader_test.go`, `partly_cut_leader_test.go` and `TestALeaderWithSlowStandbysAndOneAcceptorCrash` in `verify/scenarios`; the scripts
`*secured*` in `paxos`; `secured.rs` in `acceptor`. The simulator's oracle counts a vote only with its watermark, and checks at each start
that no crash, repair or truncation has taken one back.

**What it cost.**

- While the other site has no standby that keeps up, a write takes two rounds, and the second costs each acceptor a write of its hard state.
  At 200 requests a second the median write went from 30 to 55 ms with `keeper-b1` down, and from 35 to 37 ms with all up. That is one run each against
  0acf3d4, on a very busy machine: `scripts/measure --wan --rates 200 --down keeper-b1 -- --duration 10s`. The cost at high rates was not measured.
- The folder's stamp became v5, the hard state's version 3, and the peer protocol 8 ([since raised again](bugs/folders-of-the-same-stamp.md)). Older folders and peers are refused.
- Beyond the budget, a keeper's uncommitted copy no longer saves a slot whose watermarks are all lost.
- The model has up to 85 times the states. Two searches in the tests now take six or seven minutes of CPU each: seven acceptors with two
  liars, and one liar over three terms.

## The model

Its new steps are a standby that has a slot early, late or never, the second round, a restart between two writes, and a repair.
`--lone-terms N` lets the first N terms lack a standby. The successor that is tried from each state always lacks one, and on a walk any term may.
`--without stored-watermarks` misses a committed slot, and `--without securing` brings the stall back.

Nothing was broken in these searches, `cargo run --release -p model -- <flags>`. *Seven* stands for
`--acceptors 7 --threshold 3 --prepare-quorum 5 --accept-quorum 5`.

| flags | states |
|---|--:|
| *seven* `--liars 2` | 979,154 |
| *seven* `--aided --lone-terms 1` | 2,832,469 |
| `--liars 1 --terms 3` | 1,589,024 |
| `--liars 1 --lone-terms 2` | 75,460 |
| `--liars 1 --restarts 1 --aided` | 2,597,639 |
| `--restores 1 --terms 1 --repairs 1 --restarts 1 --lone-terms 1` | 969,359 |
| `--spares 1 --steps 3 --terms 1 --lone-terms 1` | 171,524 |

## Torn truncations

**How it showed.** Five shares secure a slot, and its leader is lost. A second leader does not hear of that and drops the slot, and two acceptors
crash between their truncation and their write of its opening. A third leader hears that the slot is secured, finds two shares, and waits for an acceptor that is down.
It was seen in the model and in the script `secured_slot_is_lost_to_torn_truncations`, and never on real processes.

**The fix.** `handle_accept` writes the hard state first, and truncates after it. A later leader either hears the opening that dropped the slot, or hears only acceptors
that still have their shares. A crash in between leaves shares that the hard state disowns, and a start cuts them off. A start now also writes the hard state before it cuts:
after a mere kill it may have read an opening that was never synced. The rule for commit is as it was, and no sync was added.

**Tests.** That script, and `no_crash_drops_a_share_without_the_opening_that_dropped_it` in `acceptor`, which also fails if only the start keeps its old order.
The simulator's oracle and the storage's test of power cuts used to release a vote at a later *promise*, and now do only at a later opening.
The mutants are `truncate-before-the-opening` and `cut-before-the-opening`. That a promise stores the watermarks is now a second line of defence, so its mutant also restores the old order.

## An opening that outran its copies

**How it showed.** With the model's exception for torn truncations gone, walk 1294 of `--liars 1 --terms 3 --writes 2 --restarts 2 --repairs 2` found another way, with no torn write.
The second leader's opening reaches two acceptors, which drop the slot. The third leader does not hear those two, recovers the slot from the other three, and opens.
That opening binds every later leader to a slot with three shares. If the third leader then restarts before it has synced its copy, and one of the three crashes, the log waits
with two machines down. The simulator showed that stall with real keepers and no liar.

**The fix.** A term holds back its Accepts until the recovered slots are *released*, by the rule that shares already had: a keeper's disk has them, and so has a standby if one is present.
That only delays messages, so it does not bear on safety.

**Tests.** `no_opening_leaves_before_a_keeper_has_synced_what_it_lists` in the simulator, and the mutant `open-before-the-copies`. It was not staged on real processes.

**What it cost.** A failover that recovers slots not known to be committed waits for a round trip to a standby, and up to 10 ms more for a second disk. That was not measured.

## The model after those two fixes

Nothing was broken, with the flags as [above](#the-model). The model has the new order of writes, and not the wait for copies, which is the keeper's.

| flags | searched |
|---|--:|
| *seven* `--liars 2` | 979,154 states |
| `--liars 1 --terms 3` | 1,589,024 states |
| `--liars 1 --restarts 1 --aided` | 2,597,839 states |
| `--liars 1 --terms 3 --writes 2 --restarts 2 --repairs 2 --walks 1500` | walks, with successors |
| `--terms 3 --restarts 2 --lone-terms 3 --walks 20000` | the same |
| *seven* `--terms 3 --restarts 3 --walks 1500` | the same |

`--cold --liars 1` was stopped unfinished after 200 s on two cores. [Later searches](bugs/displaced-shares.md#the-model) went further.

## What still stalls

Nothing is lost in any of these. Each needs a slot that is secured, on at most two acceptors in reach, with no copy in reach, **and** an
acceptor that is down or withholds its answer. Any of the missing machines ends the wait, and so does `declare-lost`.

| case | down at once | tried on real processes |
|---|---|---|
| The leader, its backup and an acceptor are down (K3) | three | It waits, in both modes, and goes on when the backup is back |
| All crash, and the leader and an acceptor stay away | two, afterwards | No stall, in both modes. The processes were killed, so they kept what they had not synced |
| The backup restarts, and then the leader and an acceptor crash | two | [Fixed](bugs/a-copy-in-memory.md) |
| A new leader takes a slot from a copy and restarts as it opens, with the old leader and then an acceptor away | two | No stall: `TestANewLeaderRestartsAsItOpensWhileTheOldOneIsAway` |
| One term drops a slot, and a later one recovers it with no standby in reach and is lost | two, if that keeper also led the first term | No. [Fixed](bugs/displaced-shares.md), and staged in the simulator |

The last takes three terms in a row that end within a round trip of one slot's messages, with the standbys out of reach in the first and the third.

**K3 is beyond the promise.** `soak/4` stalled with two keepers and two acceptors cut off. A slot that commits in one round trip is on two keepers, so without both it can be
stranded. Only a second round for every write, or a wait for all three keepers' disks, would cover that. The campaign's soak still draws such faults and requires service, so it can fail by chance.
One run of `go run ./campaign -soak 1000 -only '^soak/4$'` passed, with 47 faults.

## An independent attempt to break it

**One thing broke.** An acceptor misses the Accept with a trim point, and hears of that from a heartbeat. Its last share rots and is repaired,
with those watermarks beside it. A start leaves them there, because their trim point is not the hard state's. If the share rots again, `secured` falls
(from 9 to 8, in `it_outlives_rot_in_a_share_that_was_repaired_just_after_a_trim`). It takes three such acceptors to lose a write, which is beyond
the budget, but there recovery should wait. Now an acceptor ignores a heartbeat's watermarks until it has stored their trim point. The mutant is `trim-by-heartbeat`.

**What held.**

- The storage's test of random power cuts never raised `secured`. A new one does, over 1,000 seeds of 30 steps, among new terms, trims, heartbeats
  and a disk with no room. No restart showed less than was acknowledged.
- By reading: a full disk sheds shares before the acceptor's rules see them, so the watermarks go into the hard state, and a write that fails yields no reply.
  A retirement drops them only under a later opening. A restored disk stores them again with the Accept that admission needs.
- The six certain scenarios of this bug passed on real processes, in both modes.

**The changed tests.** Each of the three rewritten scripts about copies fails under its `drop-copies-*` mutant. `never-resend-to-the-backup` passed all the scripts
about backups, and now fails `a_backup_that_has_missed_an_entry_is_sent_it_again`. The model's walks are the same on every run, but they tried no successor, and so
did not check that recovery finds every slot. Both searches that they replaced are in the tests again.

**`crowd-backups/1` fails on a starved machine**, and did so again here. The slow way to the backup makes the leader call for a test of the links. A standby then takes over
only if three acceptors answer the leader late or hear it with gaps. The script slows none of those links, and heartbeats have a connection of their own, so by reading the delay is
the machine's. In the same run the lead also moved three times for a slow disk. The script goes on asking for writes through the old leader, which must now forward
them at 256 KiB/s, and so it runs out of time before it crashes anything. On a less crowded machine it has [since passed](the-last-long-runs.md).
`TestALoneLeaderIsLostWithTwoAcceptors` stages the same crash without the crowd, and runs in `./check`.
