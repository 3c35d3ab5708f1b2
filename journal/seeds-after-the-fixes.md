# Simulator seeds after the fixes

With the fixes merged, the simulator ran fresh seeds in all four modes, while the last fixes were still being made.

| build | seeds | failed |
|---|--:|---|
| 53e758c | 17,500 | 20002865 |
| 383da30 | 137,500 | 33010024, 32019772 |
| 0dfc536, with every fix | 67,500, and part of one more batch | 41012370 |

None lost data or gave a wrong answer. A batch of 2,500 stops at its first failure; the first three were finished after their fix.
A seed changes its course with every change to the code, so each fix has a script of its own.

## Seed 20002865: a slow pass was taken for spinning

    cargo run --release -p sim -- --seed 20002865 --seating fixed --trace

**How it showed.** "bounds: the cluster is spinning", after 118 s. Writes kept committing and the trim point crept on,
while the story waited for a pass over the values.

**Cause.** The simulator's, not the system's: two of its bounds disagreed. The seed limits a pass to 5,000 bytes a second,
and its clients add about 45,000 to a log that nothing else cleans. The story first waited 11 s for a pass that the storm had begun.
By then the log had 1,900 slots, and the second pass needed 106 s for them. The story allowed it twice that time, but the
clients' own traffic used up the run's 3,000,000 events first, with the trim point at slot 1,868. The pass kept its
configured pace throughout. With only the bound on events lifted, it ends a second later, and the seed passes every other check.

An earlier draft of the `secured` watermark showed the same signs at seed 7000356. That draft is gone, so the seed was not replayed.

**Fix.** While the story waits for work that is slowed on purpose, and only within the time that its pace allows, up to 100
events for each call of a client do not count. The bound on events, the deadline, the bound on memory and the workload
are as they were, and every seed takes the same course. A pass that does not end still fails at its deadline.

**Tests.** `clients_that_call_during_a_slow_pass_are_not_taken_for_spinning` fails without the fix.
`the_same_events_count_in_a_wait_that_is_not_paced` and `a_paced_wait_excuses_no_event_while_no_client_calls` show that the bound still trips.

**Cost.** None to the system. The seed takes 169 MiB of the 256 that a run may have, so a pass about half as long again would meet that bound.

## Seeds 33010024 and 32019772: the same cause

    cargo run --release -p sim -- --seed 33010024 --seating moving --liars --trace
    cargo run --release -p sim -- --seed 32019772 --seating moving --trace

Both ran on a build without that fix, and failed in the same way, after 148 s and 174 s. Both limit a pass to 5,000 bytes a second.
Their first passes took 41 s and 24 s, their second 212 s and 150 s, and the trim point moved evenly throughout. With the fix both pass.

## An independent check of the changed bound

**The old check was wrong, and the change stays.** With counters added, seed 20002865 takes a flat 25,300 events a second from start to end, or 176 for each call.
Nothing speeds up or repeats: 119 s of that load simply exceed the bound, and the story itself allows longer. The seed fails without the change and passes with it.
Seed 33010024 is as flat, at 140 for each call, over the 165 s that were replayed.

**It is looser only by what calls earn in a paced wait.** Events are taken off after a pause has ended, so a loop that stops the clock trips the bound as before.
No credit is saved up, none is given without a call, and none after the paced time. Of 300 seeds from 21000000, 17 had any event excused, and at most 17,424: 0.6% of the bound.
None of them came within a twentieth of the bound, which has only ever caught gross spinning.

What could newly pass is waste of under 100 events a call, during a pass of minutes. Those 300 honest runs took from 27 to 475 for each call, and 113 at the median,
so a count cannot tell such waste from work. No mutant's entry names this bound.

## Seed 41012370: the oracle's own records met the bound on memory

    cargo run --release -p sim -- --seed 41012370 --seating fixed --liars --trace      # at 63a790c

**How it showed.** "bounds: the run took 267 MiB", of 256, after 170 s.

**Cause.** Another slow pass, at 5,000 bytes a second, during which clients wrote 34,000 slots to a log whose floor is 1 GiB. The bound counts the whole process. Dropping each part
in turn at the end of the run showed what it held:

| part | MiB |
|---|--:|
| each honest acceptor, with the disk in memory that has its log | 13 to 14 |
| a keeper, likewise | 15 |
| the oracle: every share ever sent | 60 |
| the oracle: the history, with a whole copy of the records after each write | 54 |
| the oracle: the rest | 28 |

So a node took about 400 bytes for each slot on its disk, and more than half of the run was the oracle. No fault of the system was found.

**Fix.** The history's copies share the records that a write left unchanged. With only that change, the seed takes the same course and passes. The bound is unchanged.
The oracle and the disks still grow with the length of a run, so a longer pass can meet the bound again.

**Seed 7000356** failed on a draft of the `secured` watermark that no longer exists, so its cause cannot be confirmed. Its signs were those of the slow passes above: writes committed, and the trim point crept on.

## Two oracles made stricter

- `lacked_by` read one answer's worth of an acceptor's fragments, 4 MiB, and misjudged any larger store. It now reads them all: `the_oracle_reads_every_fragment_of_a_large_store`.
- An acceptor whose disk had once hung could be named for ignoring challenges for the rest of the run. That excuse now ends ten election timeouts after the disk works again:
  `the_oracle_excuses_no_accusation_after_a_hang_is_over`.

## After the later fixes

At 133163b, which has the lives of PV6 and the rules for empty acceptors, 25,000 seeds passed: 5,000 each from 62,100,000 (`--liars --seating moving`), 62,200,000 (no flags),
62,300,000 (`--liars --second-life`), 62,400,000 (`--seating moving`) and 62,500,000 (`--liars`). Later commits changed `keeper` and `paxos` again, and their entries say what ran on them.

## Three seeds of 201,750

These failed at 542e491c. None lost data or gave a wrong answer.

| seed | cause | mend |
|---|---|---|
| 1036474 `--liars` | The product: [an empty answer earned a pause](bugs/challenges-and-who-is-named.md#an-empty-answer-earned-a-pause). | See there. |
| 1001356 `--liars --second-life` | The story. It gives a liar one honest promise, so that it has shares to answer for. A failed sync ended that session, and the next promise was from an earlier life. It was sent nothing more, and so discarded nothing. | Liars show no earlier life while they are to be named. |
| 1080270 `--seating moving --liars` | The story's operator. A dead keeper was dropped 2 ms after its move was taken back, and taken in again 13 ms later. The operator starts such a keeper, but looked too seldom to see it gone. | It goes by the version under which the keeper was dropped. |

With only those two mends of the story, both seeds take their old course up to there, and pass. The demands are the same.
