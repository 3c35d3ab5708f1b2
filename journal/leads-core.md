# Leads on the core

Independent checks of the core and of large values ended with leads that they had no time for. Below them are some older limits. "By reading" means that nothing was run.

| lead | outcome |
|---|---|
| A stop for a full disk leaves a writer unanswered | Confirmed by a unit test, and [fixed](bugs/a-stop-dropped-answers.md). |
| A large `batch_bytes_max` makes a slot that no frame carries (two reports) | Fixed before: a batch ends at 32 MiB, whatever the setting. |
| After all keepers are wiped, each leaves the lead vacant | Reproduced in the simulator, and [fixed](bugs/each-new-keeper-lost-its-turn.md). |
| A keeper that knows of a higher ballot ignores `TakeOver` | Reproduced in the simulator, and [fixed](bugs/a-ballot-that-reached-nobody.md). |
| With `streams_per_link = 32`, a keeper cannot join on busy cores | Reproduced, and [open as K188](bugs/a-wide-link-on-starved-cores.md) after two attempts. The default is not affected. |
| A wiped leader behind 2 Mbit/s may never finish | Refuted: it was whole after 69 s. It still received 17 MB for 7 MB of values. |
| With `batch_bytes_max = "1KiB"`, `redeal` stays at 0% | Refuted as a stall: that run's `redeal` of about 24 MB ended after 25 s. The setting bounds what one run deals, which the rule for `reserve_bytes` relies on. |
| An old term's job that lacks a value ends the present term | By reading, the executor and the replicator handle that error themselves, and no other job raises it. At worst it would cost an election. |
| A `redeal` rewrites all headers over and over during a refill | By reading, it can: a missing value waits for the next lap. It spends the `redeal`'s credit all the same, so laps are paced, and end with the refill. Not changed. |
| Two live processes of one keeper | Refuted as a loss, in two runs on real processes. A copy of a running keeper's folder was started at another address, and the three originals were frozen at random. Of 1,527 guarded increments, 1,418 at the copy, none was lost or doubled, and no read was stale. The originals served few calls meanwhile. |
| `replace` and `rebalance` amid faults | No new run. [The long campaigns](long-runs-after-the-fixes.md) have such rounds, and lost nothing. |
| Other quorums | Three in ten of the simulator's seeds draw them, and pass. Not run on real processes. |
| A keeper that has just restarted answers `no leader` | Reproduced in the simulator, and [fixed](bugs/no-leader-just-after-a-start.md). |
| K3: the log waits for the leader, a standby and an acceptor | Three machines are beyond A1, and A4 and D5 state the other two cases. No promise is broken. |
| K27: a discarder is not named | It breaks T3. One way is [fixed](bugs/challenges-and-who-is-named.md#an-empty-answer-earned-a-pause), and a late answer [stays open](bugs/challenges-and-who-is-named.md#what-is-still-open). One that always reports damage cannot be told from rot, and counts as faulty. |
| K101: three acceptors are rolled back together | Beyond the budget of D3 and T1. It is of L11's kind: the disks that are left look like a sound cluster. |
| K102: `declare-lost` beside an unnamed liar or lost disk | T1 states it. The operator vouches for what no keeper can check. |
| K103: a salvaged log is begun twice | It takes five lost acceptors, beyond D3. |
| K104: retired acceptors mislead a restored keeper | It takes three that lie or are empty, beyond D3 and T1. |
| K121: acceptors obey a keeper that was taken for dead | C11 states it: they have not heard. Nobody can tell them before a new keeper or the administrator calls. |
| K137: two crashes beside a wiped disk, or two liars beside a crash | Three faults each, and A1 and T2 state them. The first is a known issue. |
| K138: five acceptors lose their disks | Beyond D3. Nothing wrong is answered, and to go on would be [a guess](bugs/a-refill-on-a-guess.md). |
| K139: a folder of an earlier life keeps a new log from beginning | M5 states it, and [no fix is possible](bugs/a-second-life.md). |
