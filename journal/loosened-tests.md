# Tests that had been loosened

*What this entry leaves open was taken up later: [the stall beside slow standbys](stranded-slot.md), [overload on slow links](bugs/overload-on-slow-links.md),
[the unexplained failure](bugs/the-watch-test-that-failed-once.md) and [the checks that were still to be put back](checks-put-back.md).*

An independent check found three places where a test or a promise had been made to fit a failure. We
put each back in a commit of its own, and read every removed line in the history of `verify/` and of the
simulator's oracle for more.

| loosened | by | restored to | then |
|---|---|---|---|
| The backlog of a wiped node in a saturated cluster, 24 MiB | d2978f0 | 40 MiB | Passed, in 44 and 46 s for the whole scenario. |
| `rebalance` had 90 s for each move | d2b4912 | 90 s in all, or 180 s after troubles. The checks added since stay. | **`ghosts/1` failed**: 14 of 20 moves in 90 s. |
| Two rows of `verify/PROMISES.md` gained exceptions | 7db48cf, 9014bf8 | Their first words | Marked as failing in [that file](../verify/PROMISES.md), until 3f97e65 took the marks off. |
| The `ranges` rounds tried 100 roots, and later 200 | 4036da2 | 300 | `ranges/0` passed. |

## Why `rebalance` was slow

[The last check](last-check.md) had measured that a move takes 1 s when all machines answer, and 7 s when one
is silent, and had left the limit loose. The time went on that one machine, three times in every step:

- The command offered it the new edition, and waited 3 s for the call to fail. It now skips nodes that
  were silent when it last asked for their status. Keepers bring them the file, as they always did.
- Each keeper offered an edition to all nodes, and waited for all before it offered the next. So a newcomer's
  offer could wait 3 s behind the silent node's. Each offer is now a task of its own.
- Asking for its status takes 1 s, and the pause of 0.5 s came on top. They now overlap.

With that `ghosts/1` passed, with its ten drains, in 218 s on a busy VM.

## Looked at, and left

- **373d0a6** dropped the round at `partition_depth = 1`. It had never started, since all of the load's keys are then one partition. Depth 1 is still listed as unchecked.
- **41883c5** has a machine with fewer than 16 cores run the scenario with twenty nodes alone. Its limits are the same.
- **2f156de** made one slow link in the failover test four times faster. The test still requires that the heir be in mid-recovery when it is killed.
- **317a0c8** stopped draining both keepers of a zone, which `rebalance` rightly refuses.
- **6d28f50** counts an acceptor with rot against the budget until its purge has ended, since a second copy can hide the rot until then.
- **67904a9** gives a mutant 30,000 seeds instead of 100,000. That makes it harder to count as caught.

## A second review

Someone who wrote none of them read sixteen later commits, and planted the bug where the diff left a doubt.
Three had cost a test some of its reach. Each of those is restored, and passes.

| commit | what changed | verdict |
|---|---|---|
| 71f26e3 | M7 and M8 strike when the newcomer is called, not when it has shares. The cancelled drain moved with them, unmentioned. | **Weaker in part.** The earlier moment was needed, but the later one was lost. All now run at both: 18 trials of 18 passed. |
| 4300908 | Two patches went, with their mutants and the script of two old openings. | **Weaker.** That fault can still happen, so the script is back. It fails without the simulator's inquiry. Without the server's, `BothSitesLostAfterKeepersHaveMoved` fails. |
| a0bcff0 | Wider ratios between disks; a mutant follows its line; new scripts. | **Weaker by accident.** `idle-disk-looks-well` escaped its script, and is caught with the old ratios. The safeguard is still needed: with the write 20 ms later, the mutant moves the lead. The script now tries five phases. |
| 273fc01 | M8 has its first layout back, but skips the write during the cut if the shards are led on opposite sides. | **Weaker** than at 4cca412, though stricter than just before. The old test was right: the skipped write meets a real fault. Since restored: every row requires that write, and passes. |
| ac6c4d4 | "A shard without a quorum holds up no other" gained an exception for a shard's first key under a prefix. | **A promise narrowed** to fit that same fault. It is a miss, and stays: [no design can avoid it](checking-membership.md#what-it-found) without a depth. |
| 60ea0d9 | New scenarios, one skipped as known to fail. | No older test changed, and the failure was reported. Its edit dropped a scenario's name from a promise, which ac6c4d4 put back. |
| 9cd2201 | That skip is removed, after the fix in bdb490b. | Stricter. It covers a restart, not a shard's first key. |
| 8442007 | A new scenario for that fix. | Stricter. It fails if any later key passes for proof of a mark. |
| 364e68e | A late cancellation must give its advice again. | Stricter. It undoes a loosening in 33049a3. |
| 5439542 | A new scenario and its helper, with a fix. | Stricter. |
| 3f97e65 | "Fails today" gave way to stronger promises, each with its tests. | Sound, but `rebalance --dry-run` left "Checked nowhere" without gaining a test. It is listed again. |
| f9ae225 | Two more promises, with their tests. | Stricter. |
| 9b207c3 | Eleven mutants went with their code, ten follow their lines, and others are new. | As strict. All ten are still caught. |
| 067b82c | `retire-and-forget` keeps its promise; a fuzzing seed drops two fields that are gone. | As strict. The mutant is harder to notice, and is caught at seed 44. |
| 816b391 | A mutant follows its line. | As strict: caught 12 times of 12. The product was fixed to meet the memory limit. |
| 95c4346 | A relay waits when it is out of descriptors. | As strict, and the relay was wrong. Under a low limit [`ghosts/1` fails as it did](checking-membership.md#what-was-run) with the old relay, and passes with the new. |

Someone who wrote none of the three restorations read them. 08f1ada keeps its first phase and its limits, and adds four. de46175
keeps the earlier moment with the same threshold, and adds the later. 3448067 is the removed script, line for line. Each is stricter.

One more failure is unexplained. The last run of all mutants credited `read-by-old-rights` to
`an_open_watch_is_sent_no_event_from_after_the_change`, which that mutant should not affect. So that test failed once
for a reason that nobody recorded. It passed 84 times of 84 here, 72 of them with the mutant.

## A third review, after value separation

Someone who wrote none of them read every change to an existing test or oracle from 860ab4f to df487ff, and ran the old form where there was a doubt.
Four had lost reach, and **two of those hid a bug**. All four are restored, with the one exception in the third row.

| commit | what changed | verdict |
|---|---|---|
| 4228868 | The leader whose clock jumps lost its standbys. | **Loosened.** The old form failed: the leader took the jump for a hung disk, and gave way. Fixed (`jammed-while-paused`). Both forms run. |
| e3991c1 | Clients leave before a forced pass is timed. | **Loosened.** The old form failed at seed 19: under overload the pass stood still for 15 s. A floor under its pace cured that, and 46c490c then did away with giving way altogether. Both forms run. |
| 4e2a2db | A node on half the link no longer had to catch up under load. | **Loosened.** A standby does so in both modes, and an acceptor with `ssms`: four runs or more of each. Those rounds are back. With `shamir` an acceptor was still behind after 90 s, and that round was wrong: it needs the whole log, and clients are [not held to a slow node's pace](catching-up-at-saturation.md). |
| 9241af4 | A sound disk may report damage in slots without values. | **Loosened.** In a seed without values that excused every report. Such slots must now lie between dead values. Requiring one in each range was too much: a lost part of a repair can leave any of its slots (seed 418 with liars). |
| 9241af4 | Stale releases are checked at the acceptor, not as they are sent. | Justified, since a leader may release before it serves. `release-from-an-old-list` is caught at seed 11. |
| 1ce2623 | A cure also speeds up the job under way. | Justified. The old form fails because the simulated disk stayed slow after its cure. `never-retested` and `never-slow-disk` are caught. |
| f2de823 | A pass gets the time that its rate implies. | Justified: no fixed limit can fit 5,000 bytes a second. |
| 8f57e04 | A newcomer's fragments count. | Justified, by reading: its vote commits too. The old form did not fail in 4,000 seeds. |
| d416f4f, 82ccd2e | Faster standbys; an earlier crash. | Not made to pass: the old forms pass too. Only the new one catches `loss-lowers-the-bar`. |
| abca42b | Each node within its bound, but not all at once. | Loosened, and undone line for line by e2bd8c6. |
| 228e980 | Rot in both kinds of file; M3 runs `redeal`. | Justified. But the test of erasure deletes a small record, and its promise holds only for those. It now says so. |
| 37c2a10, 1ea6051 | The site key may change; the audit turns the log with long keys. | Justified by the design, and they check more. |
| fbb19ac, 70d4bd1, 8bf7341 | Load on both shards; a write may be dealt twice; a second directory. | Justified. Every byte must still be accounted for. |
| 9d47ab7, 02cceb8 | The last fault is judged to the end; the model has values. | Stricter. |
| 6371bb5, 4d90508, 31e250c, f72c183, f964b23, 3df027f, 65ba5a3, and the rest | New formats, and additions. | As strict, by reading. One test had stopped recycling its file without being touched, which 1e21f18 mends. |

The restored pass under load had a flaw of its own, in 2 seeds of about 17,000. It measured the log once, then waited for a pass that the storm had left, and by
then the log was five times as long. Each pass now has its own four laps. After that 30,000 seeds passed with the floor, and 15,000 on top of 46c490c: fixed, with moves, and with liars.

No seed reaches the feed of headers alone, so it has a script (`always-feed-values`). That begins after the first trim, with a log of about a second. Before
the first trim, or on a link that reorders, the slow standby still started over.

## A fourth review

Someone who wrote none of them read every change to an existing test, oracle or mutant from df487ff to 9f59fc1. Five had lost some reach.
Each is tightened in a commit of its own, and none hid a bug.

| commit | what changed | verdict |
|---|---|---|
| eab7321 | Seed 35032 lost a committed slot, and the simulated operator was changed. | Justified: [see below](#seed-35032). `declare-those-who-answer` is still caught, at seed 336. |
| 9f58821 | Reported slots without values need only lie between dead ones. | **Looser than needed.** Any dead values in the whole log would do. Now it must be the nearest, and seed 418 passes on the code of that day. |
| 23e62fe | Each of two passes has the four laps that they had shared. | **Looser than needed.** The log did have to be measured twice. Each now has two laps, and seed 4167 passes on the code of that day. |
| af9faf4 | The write is lost as well as its outcome. | **Loosened.** A long reply has no place in a receipt, so the old fault still leaves a write waiting. Both forms run. |
| 9278d14 | An acceptor on half a link catches up only with `ssms`. | The pin is justified: with `shamir` it is still behind after 90 s, since a leader at most halves its rate. But that left `shamir` no round on a slower link. It has one on three quarters: three runs of three passed. |
| 91be199 | With both standbys slow, the log may wait for two acceptors that are lost with the leader. | Three dead machines are beyond P5, so the round asked too much. But **the threat model's exception was widened to fit**, and no round tries the leader and one acceptor. The added pause is gone where only the leader is lost. |
| 93ea930 | Three mutants name the tests that catch them, and one has its rule corrected. | Stricter: none is excused any more. |
| b4b2e01, 6f99626, 052fe80, ae27dce, ec9b090, 1e21f18, 86bac67 | Restorations, new scripts, and replies that are checked in full. | Stricter. |
| 20ede1b, b6c3067 | A new kind of fault for `machines`, and a line of its report. | As strict. `power-cut` still needs two nodes down. |
| f615ab2, 46c490c, 2c05424 | A mutant and four unit tests went with the designs that they tested. The oracle reads from memory first. | Justified. The disks are still read apart. |
| bbf5368 | A late answer after silence no longer counts as overload. | Justified by the design. A new test has the old case, and requires that the grace end. |
| c19d0a8 | A write beside an import may take 45 ms, not 42, and an import alone is no longer timed. | Loosened with the tuning that it tests, two minutes old. Not a fault test; left. |
| 312b027, 40880b7, c59cf78, 1a0801e, 650e4a9, and the rest | Types, names and sizes follow the code. | As strict, by reading. |

Someone else then read the five tightenings (a0ca77f, ea95f0e, 9065fda, cae9012, fb867de), and three later changes, without running the old forms.
All are as strict or stricter: a889cad only adds rounds, and b562b07 still requires every share. One loses a little: in f948414
two mutants moved to unit tests, so nothing checks that the keeper itself calls `observe_without_leader`.

A further independent reading, of 21 commits, found two that were less strict. 91be199 and fb867de are undone: `crowd-backups` has its first form again, and so
fails across the WAN. The mutant that f948414 moved is still to be put back, with a test that catches it.

With the tighter checks 32,000 seeds passed: 20,000 with liars, 4,000 with moves and 8,000 with neither.
With both liars and moves, seed 5687 failed an older check: an honest newcomer was named for lacking a value. A redeal had replaced that value, so the backfill
rightly left it out, but the auditor went by an older list. It now skips such values, and the seed passes. There is no script for that yet.

Since 75867a5 one promise has been narrowed, in `verify/PROMISES.md` (3500d84): a full pass erases a deleted record, but a large value stays longer.
That is a price of value separation. Nothing was taken from README or `docs/promises.md`, but two exceptions are new. README says that an overload on links of 50 Mbit/s
lets no write through. And by the threat model, standbys that are merely 350 ms behind now count as faults: losing the leader and one acceptor may then stop the log, which P5 rules out for two crashes.

### Seed 35032

It replays at 93ea930, with `--liars`. The quorums are 5 of 8 with a threshold of 2, so the budget is one. A slot commits on a liar's vote, and its leader is wiped.
The liar then denies having it, and the next leader rightly waits. The operator declares an honest acceptor lost, which spends the budget, so the denial is believed.
That is the very case that `declare-lost` warns of, and the simulated operator was already meant to avoid it.

But **that acceptor was the one that `status` would have suggested, and no keeper had caught the liar.** A real operator could have done the same, and so could one
with the usual quorums, two silent acceptors and a liar. Waiting is the only safe course, and the simulator passes because its operator knows who lies.
The documents spoke only of a budget of two, and the threat model only of acceptors that still answer, though this liar had gone down by then. They now say all this, and the command says that nothing checks the operator's word.
