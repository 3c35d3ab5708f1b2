# Finding bugs

- [bugs-the-review-found](../bugs-the-review-found.md): three ways to lose a committed slot, found by reading.
- [bugs-the-simulator-found](../bugs-the-simulator-found.md): crashes, and clusters that stopped for good.
- [simulator](../simulator.md): why random faults were not enough.
- [lying-acceptors](../lying-acceptors.md): one adversary for the simulator, the fuzzer and real processes, and what it broke.
- [simulating-moves](../simulating-moves.md): five holes in the old rules for moving a seat (superseded).
- [simulating-values](../simulating-values.md): following each value to its death; eleven bugs, a million seeds, and four mutants that survived.
- [model-check](../model-check.md): an exhaustive search of the real leader and acceptors, with liars and lost disks.
- [full-acceptor](../full-acceptor.md): keeping a leader from resending to a full disk.
- [secrecy-audit](../secrecy-audit.md): recording all that a provider is sent, and trying to read it.
- [fuzzing](../fuzzing.md): what hostile bytes broke once they had decoded.
- [faults-on-machines](../faults-on-machines.md): caps, loss and partitions on ten machines, before format v9.
- [power-loss](../power-loss.md): cutting the power of separate machines.
- [fault-campaign](../fault-campaign.md): every fault under recorded load, and what failed.
- [sharded-campaign](../sharded-campaign.md): the same with shards, and while they move.
- [moves-campaign](../moves-campaign.md): every kind of fault at every step of a move.
- [two-cores](../two-cores.md): tests that fail on a small machine, and the fault that we nearly hid.
- [loosened-tests](../loosened-tests.md): giving tests their first limits back, and what then failed.
- [mutants-against-the-check](../mutants-against-the-check.md): the mutants against the tests of `./check` alone; six needed a new test.
- [changed-checks](../changed-checks.md): an independent check of each test, rule and mutant that the fixes changed.
- [last-check](../last-check.md): all of it again on 48 machines, four failures, and tests that had been loosened.
- [checking-p7](../checking-p7.md): an independent check; a lost site, and a declaration that outlived its outage.
- [two-million-seeds](../two-million-seeds.md): the long runs with liars and moves, and the seven seeds that failed.
- [checking-values](../checking-values.md): an independent check; six faults, in space, repair and catching up, and no wrong answer.
- [checking-the-request-path](../checking-the-request-path.md): an independent check under thousands of calls; events sent twice, a stale table that hid a fragment, and what slow standbys cost.
- [checking-membership](../checking-membership.md): an independent check; faults in combination, and one shard that can hold up another.

## How the fixes of the bugs found at 0acf3d4 were checked

- K38 to K42, [checks-put-back](../checks-put-back.md): checks that had been loosened, or were missing. Put back, but for four that it names.
- [tests-that-failed-now-and-then](../tests-that-failed-now-and-then.md): their causes.
- `TestARevocationOutlivesCleaningLiarsAndEveryKeeper` once ran out of time at a load average of 400, with its pass still moving. No bug was shown, and it has no entry.
- [promise-check-1](../promise-check-1.md): an independent check of every promise.
- [promise-check-2](../promise-check-2.md): the same before and after the last fixes, and which promises are still broken.
- [promise-check-3](../promise-check-3.md): the same at 3c5498c, with more wipes, stale keepers and cancellations, and which promises are still broken.
- [promise-check-4](../promise-check-4.md): the same after the last fixes.
- [promise-check-5](../promise-check-5.md): the same for one sync, sealed values, counts, request ids and the upgrade from v8, and the verdict on each changed test.
- [promise-check-6](../promise-check-6.md): the same for encrypted disks, service in mid-refill, backups, imports, and the new flow control and leadership.
- [promise-check-7](../promise-check-7.md): single scenarios for six votes, spreading, leases, erasure, the audit trail and the gateway, and the campaign with request ids.
- [promise-check-8](../promise-check-8.md): all features at once, backups with gaps, moves, crowds and values with request ids, and the new parsers fuzzed.
- [promise-check-9](../promise-check-9.md): writes that the campaign had not held to their answer, a round that starves, tests that fail by chance, and the rule for ids under wrong clocks.
- [promise-check-10](../promise-check-10.md): backups, erasure and the audit trail join the campaign, and the last runs before 0.2.0.
- [promise-check-11](../promise-check-11.md): a test that starved its own relays, a replacement as strict, and large writes that could starve.
- [promise-check-12](../promise-check-12.md): reads that keepers confirm, cold storage and the upgrade to protocol 14 under faults, and two stalls.
- [independent-check-of-turns-and-cold-keepers](../independent-check-of-turns-and-cold-keepers.md): gets in turns, stale reads, the audit feed, shared watches, passes and cold keepers under faults.
- [mutants-at-3a2db216](../mutants-at-3a2db216.md): the half of the mutants that ran, and sixteen that are undecided.
- [the-last-long-runs](../the-last-long-runs.md): the campaign, seeds and mutants, and what was not run.
- [second-look-at-the-follow-ups](../second-look-at-the-follow-ups.md): an independent reading of the fixes that the first attempts to break them led to.
- [seeds-after-the-fixes](../seeds-after-the-fixes.md): the simulator on all the fixes together.
- [cost-of-the-fixes](../cost-of-the-fixes.md): latency and CPU against 0acf3d4.
- [final-checks](../final-checks.md): what the last full check found, two designs taken back, every mutant, and what was not run.
- [a-shorter-check](../a-shorter-check.md): where its time went, skips, and expected failures that name their message.
- [tests-changed-in-the-second-round](../tests-changed-in-the-second-round.md): an independent check of the tests that later fixes changed, and of the new expected failures.
- [repeated-runs](../repeated-runs.md): how often the unsteady tests pass.
- [loosened-checks](../loosened-checks.md): ten checks that were put back.
- [contradictions-in-the-manual](../contradictions-in-the-manual.md): thirteen of them, and what is true.
- [tests-changed-after-0.2.0](../tests-changed-after-0.2.0.md): an independent check of each test that a fix changed.
- What became of the leads of the independent checks: [clients](../leads-api.md), [backups and tools](../leads-backup.md), [the core](../leads-core.md), [disks](../leads-disks.md), [flow control](../leads-flow.md).
- [long-runs-after-the-fixes](../long-runs-after-the-fixes.md): the campaign with request ids, every mutant, the model and new seeds.
- [tests-changed-in-the-third-round](../tests-changed-in-the-third-round.md): an independent check of the tests that the latest fixes changed.
- [tests-changed-in-the-fourth-round](../tests-changed-in-the-fourth-round.md): an independent check of the tests that the last fixes of 0.3.0 changed.
- [tests-that-fail-now-and-then-in-the-fourth-round](../tests-that-fail-now-and-then-in-the-fourth-round.md): a search for them beside busy loops.
- [tests-under-stalled-disks](../tests-under-stalled-disks.md): a search for races like the one that CI met.
- [cost-of-the-fixes-of-0.3.0](../cost-of-the-fixes-of-0.3.0.md): latency and CPU against 695f1ae6.
- [final-checks-of-0.3.0](../final-checks-of-0.3.0.md): what ran after the last fix, what is fixed, what was tried and failed, and what was not reached.
