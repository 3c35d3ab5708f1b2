# The last check

An independent check of a4f9453, repeated after the fixes that it led to, on up to 48 VMs of 8 cores.
Each ran its own share of the rounds, two or three light ones or one heavy one at a time, with folders
on disk. No failed round was run again unchanged. On real processes nothing gave a wrong answer, lost
a write or leaked. **Three failures led to changes in the system, and one to a change in the simulator.**

    go run ./campaign -seed 2 -soak 1000                 # split over the VMs with -only
    go run ./campaign -seed 2 -soak 300 -shards 4
    go run ./campaign -seed 1 -soak 1000 -heavy -only '^(soak/6[0-3]|leader-and-two/0)$'

| commit | campaign | rounds | failed | faults | requests | slowest resumption |
|---|---|--:|--:|--:|--:|--:|
| a4f9453 | one shard, all of it | 81 | 0 | 2,809 | 3,825,690 | 1.8 s |
| | four shards, all of it | 62 | 2, by the round's own mistake | 1,958 | 5,276,462 | 3.9 s |
| | heavy: the five that [once failed](fault-campaign.md) | 5 | 0 | 167 | 3,686,087 | 1.8 s |
| | heavy, four shards | 4 | 0 | 113 | 3,966,385 | 2.0 s |
| c853203 | one shard, all of it | 81 | 0 | 2,797 | 3,795,160 | 2.4 s |
| | four shards, all of it; seed 3, but 2 for `watched-moves` | 62 | 0 | 1,924 | 5,326,517 | 3.7 s |
| | heavy: the same five | 5 | 0 | 157 | 3,559,379 | 1.8 s |
| | heavy, four shards; seed 3 | 14 | **1** | 459 | 17,001,938 | 3.6 s |
| **bee8bde** | one shard, all of it | 81 | 0 | 2,828 | 3,498,724 | 2.4 s |
| | four shards, all of it | 62 | 0 | 2,010 | 4,865,847 | 4.0 s |
| | heavy: the same five | 5 | 0 | 157 | 4,099,162 | 1.8 s |
| | heavy, four shards, with the round that had failed | 4 | 0 | 87 | 4,299,211 | 2.0 s |

The secrecy audit and [a million seeds](simulating-values.md#how-often-the-rare-paths-are-reached)
with fixed seating passed at a4f9453 and at bee8bde. `go run ./rolling` passed at all three commits:
its slowest write took 166 ms, and 413 ms with `-shards 4`. Before bee8bde, 85 more rounds passed on
a trial of the fix in d4c339f.

## What failed

- **`go run ./failover`, at a4f9453.** A keeper that had been cut off for seconds refused a write just
  as its links came back, where it used to wait. The system was changed, not the test: since c853203
  requests wait again if there is only one shard. Writes then resumed in 1.7 s, and in 1.4 s at bee8bde.
- **`sim --seating moving`, at seeds 48967, 52523, 75303, 150523 and 187195**, which ended five of ten
  runs of 25,000. In each, a Prepare strayed to an acceptor's other shard, and that shard's promise
  strayed back. Neither names its shard, so the keeper believed a foreign commit point or trim point.
  A real link is bound to one shard by its hello, so it takes an acceptor that lies about its votes,
  which the threat model then left out.
  Keeping promises from straying passed 500,000 seeds, but made the simulator kinder, and was dropped.
  Instead a promise names its shard, since bee8bde.
- **`stuck-shard` under `-heavy`, at c853203.** With all three keepers of two shards dead, a healthy
  shard gave 74 answers in 90 s on the same connection. Each call to a dead shard waited 300 ms for a
  keeper to appear, however long the outage, and held one of the connection's 256 streams meanwhile.
  That may also be [the unexplained failure](sharded-campaign.md) from before.
  Since d4c339f such calls are refused at once after a second, and the round passes unchanged.
- **Moving seed 319959, at bee8bde**, alone in 500,000: "a sound disk lost a share". Rot had flipped
  the very same bit twice. The simulator took the disk for sound, while the acceptor rightly still
  listed the slot as damaged. Once the simulator's `is_whole` also asks the acceptor, all 500,000 pass.

## What was missing

With shards no watch can cover all keys, so the only watchers were those that change keeper every
0.7 s. A watch that fell silent or was cancelled when its seat moved would have passed. The rounds
`watched-moves` now keep one open at every keeper in every shard. As first written they could drain
both keepers of a zone, which `rebalance` rightly refused in two rounds; those passed once that was mended.
[verify/PROMISES.md](../verify/PROMISES.md#checked-nowhere) lists what still has no check.

## Tests that their authors had changed

| change | as strict as before? |
|---|---|
| `a_queue_never_passes_its_bound` lost its look at the queue | No: nothing was sent past the bound. Restored, by counting references to the bytes. |
| `history_stays_at_its_size_under_full_batches`, five times larger | No: so was its tolerance, and history smaller than a batch went untested. Both restored; the latter may now keep one whole batch. |
| `rolling` no longer probes a stopped keeper | No: it also stopped waiting for a third of the clients. Restored. |
| `AwaitOperator` wants a move every 90 s, not all in 90 or 180 s | **No.** It would have let seats move for ever, which it now forbids. And load was not why the old limit failed: on an idle VM, with one machine silent, the first drain of `ghosts/1` took 147 s. Moves take 1 s when all answer. No document promises a time, so the limit stays loose. |
| `ranges` at depth 1 dropped | It had never started. Depth 1 is unchecked. |
| The simulator's keeper keeps writes across a start-over | Stricter: their answers are now judged. |
| The audit's tap relays layouts; `any_three_rebuild` by shard; idle nodes not awaited | Yes. It records each hello before rewriting it, and a leak planted in one is caught. |
| `replace`'s message for a stale file; a keeper may now ask for status | Yes: the same refusal, and an intended right. |
| Store, records and fuzz rigs moved to `Sifter` | Yes. The four cleaning mutants are still caught, and so is `resend-on-silence`. |

## Not run

The other mutants, the long model check, the fuzzers and the measurements. Nothing here crossed a
real network or cut power: [power-loss](power-loss.md) did, at an earlier commit.

## One fix after it

A last reading found that `apply` skipped its check of an edited file, in silence, if it could not
fetch the keepers' copy. That check is what refuses a table reseated by hand. It now retries, and then
refuses. An independent check then passed `moves/0`, `power-cuts/0` and `interruptions/0` (234 faults,
341,326 requests). A test has since been added, and `rebalance` now says that it is retrying.

## Again, on the faster version

The same rounds on 40 VMs, after [the changes for speed](shared-disk.md), and again after each of two
later fixes. No round failed, and none was run twice.

| commit | campaign | rounds | faults | requests | slowest resumption |
|---|---|--:|--:|--:|--:|
| 5a0c532 | one shard | 81 | 2,839 | 3,410,959 | 1.8 s |
| | four shards | 62 | 1,989 | 5,513,420 | 3.7 s |
| | heavy, one shard and four | 10 | 287 | 12,342,587 | 3.1 s |
| 886cff4 | one shard | 81 | 2,790 | 3,416,358 | 1.8 s |
| | four shards | 62 | 1,979 | 5,387,121 | 3.8 s |
| | heavy, one shard and four | 10 | 292 | 12,421,503 | 3.9 s |
| **086ea7d** | one shard | 81 | 2,814 | 3,269,450 | 1.8 s |
| | four shards | 62 | 1,944 | 5,219,183 | 3.7 s |
| | heavy, one shard and four | 10 | 297 | 11,270,650 | 3.2 s |

The secrecy audit, `failover` and `rolling` passed at all three. With four shards the slowest write of a rolling
restart took 391, 447 and 255 ms, against a limit of 500. A million seeds with fixed seating and 200,000
with moving passed at 5a0c532 and at 086ea7d. The last heavy rounds served 9% fewer requests, on other VMs; why is not known.

- **The first fix** was for [idle streams](links.md#striping), found by watching an idle cluster's sockets. Afterwards
  all 114 had a keepalive timer. No firewall was tried. The second was for [a feed that was sent twice](two-cores.md).
- These VMs have AVX-512, so a build was forced to use `ring`'s AES. It passed the audit and three rounds, at the first two commits.
- No changed test was looser than before. Two new ones had been corrected by their author after failing;
  each fails when the code under it is broken. The one with a paused standby holds only with two keepers,
  for [a reason that is older](head-start.md).

## And after the change of pages

The same rounds after [that change](pages.md) and [the scout](side-by-side.md), and again after the fixes that its review asked for.
No round failed, and none was run twice.

| commit | campaign | rounds | faults | requests | slowest resumption |
|---|---|--:|--:|--:|--:|
| ebfa3fc | one shard | 81 | 2,786 | 2,829,061 | 1.8 s |
| | four shards | 62 | 1,943 | 4,484,439 | 4.4 s |
| | heavy, one shard and four | 10 | 288 | 12,089,537 | 4.0 s |
| **b32713d** | one shard | 81 | 2,784 | 3,383,652 | 1.8 s |
| | four shards | 62 | 1,983 | 5,194,138 | 5.6 s |
| | heavy, one shard and four | 18 | 598 | 22,550,786 | 3.7 s |

A million seeds with fixed seating and 300,000 with moving passed at both, and so did `failover` and `rolling`. With four shards the
slowest write of a rolling restart came within 1 ms of its limit of 500 at ebfa3fc, on a VM short of CPU, and took 276 ms at b32713d.
Since the way of writing had changed, ebfa3fc also had its power cut on ten VMs, nine times in each mode, with values of 16 bytes
to 1 MiB. All 17,759 records read back rightly, also once every keeper had been emptied.

- **The review** found that one read for a head start had no bound, and that a feeder could send or demand what a standby
  already had from another. b32713d mends both. Neither fix has a test of its own.
- **Open then, and mended since:** under `-heavy` a standby started over eleven times in half a second, as it did before these changes; why is not known.
  And on paper, a beacon from before a standby's restart that arrives after it could make its feeder skip entries. The next write
  shows the gap; until then that standby's reads would time out.
- Two runs of a heavy round on the older code were cut off at 420 and 560 s, and their logs were lost. Eight runs of it at b32713d
  passed in 110 to 469 s. The slow ones seem to have been waiting for full passes of cleaning.

## And after cleaning began to give way

It took four attempts, because each of the first three found something. None found a wrong answer or a lost write.

| commit | found | whose fault | now |
|---|---|---|---|
| f753c59 | A keeper that was catching up [refused answers over 48 MiB](giving-way.md#found-on-the-way). | new with one shard | mended, with a scenario |
| 9a9d344 | [Elections went round for ever](two-cores.md#a-needless-election), in 7 seeds. | new | mended, with a script |
| | [An edition reached the acceptors and no keeper](moving-a-seat.md#when-the-acceptors-know-more-than-the-keepers). | old | mended, with a scenario |
| | Both copies of a ledger rotted, and were never mended, in one seed. | the simulator's | see below |
| 77eea61 | The same with one keeper, which then dies. | old | [mended since](moving-a-seat.md#when-the-acceptors-know-more-than-the-keepers) |

The server writes a damaged ledger again within 30 s, and the simulator's stand-in for it never did. Now it does, once the storm
is over. The next check judged that the test had been wrong, and is as strict as it was.

| at 77eea61 | rounds | failed | faults | requests | slowest resumption |
|---|--:|--:|--:|--:|--:|
| one shard | 81 | 0 | 2,830 | 2,986,009 | 2.4 s |
| four shards | 62 | 0 | 1,967 | 4,943,427 | 4.1 s |
| heavy, one shard and four | 10 | 0 | 297 | 11,020,074 | 2.0 s |

650,000 seeds with fixed seating and 195,000 with moving passed there too, as did `compat`, `failover`, `rolling`, and all 37 scenarios, also split over four
2-core VMs. With four shards the slowest write of a rolling restart took 431 and 468 ms, against a limit of 500. The scribe's order of writing had changed, so 9a9d344
had its power cut on ten VMs, nine times in each mode, while the log was being trimmed. All 11,431 records read back, also once every keeper had been emptied.

## And after older tables were admitted

The campaign and the seeds passed every time. All that was found came from tests that each check wrote against the change; [moving-a-seat](moving-a-seat.md#when-the-acceptors-know-more-than-the-keepers) has the details.

| commit | found | whose fault | now |
|---|---|---|---|
| 3204ec7 | Stale reads, after one hand edit ended a move and began another. | new | mended, with a test |
| | A keeper that missed the end of a move could not call the newcomer. | old | mended, with a test |
| | A write took 502 ms in [a rolling restart](handover.md#waiting-for-a-keeper-that-had-left). | old | mended: 214 to 292 ms in four checks |
| bdfb9a9 | Stale reads, after a seat was given away by hand. | old | mended, with a test |
| 9014bf8 | Three more ways to get such an edit in, and an outage after a fork. | old; new | mended |
| 174780c | A shard was erased by raising `epoch`; an edit was sealed by way of a restarted keeper. | new; old | mended |
| e4301ce | Three failures in mid-move can stop a shard. Some forks have no cure, and tables that an earlier build moved are refused. | old; new; new | [open then](moving-a-seat.md#what-is-left); that design was [replaced](membership.md) |

| at e4301ce | rounds | failed | faults | requests | slowest resumption |
|---|--:|--:|--:|--:|--:|
| one shard | 81 | 0 | 2,812 | 3,246,628 | 1.8 s |
| four shards | 62 | 0 | 1,939 | 5,063,159 | 3.8 s |
| heavy, one shard and four | 10 | 0 | 300 | 11,756,898 | 2.2 s |

240,000 seeds, `compat`, `failover`, `rolling` and all 39 scenarios passed there too. Storage had not changed, and the power was not cut again.
