# A second look at the follow-up fixes (ST1, ST2, ST3, CS3, SL2, SL4, CL1, CL10, LG2, OP2, OP4, K21, PV4)

The attempts to break the fixes led to further fixes. An independent check went over those, mostly by reading. It found no lost data, wrong answer, panic or
false alarm in them, and one hole in the runner of the isolated scenarios.

## What broke

**The mark of an open bug excused too much.** Two marked scenarios are trials. Had one of them also lost a write, leaked a record or met a node's panic, `go run ./isolated`
would have said "failed as expected" and deleted the logs. Now a trial labels what its final checks find, and no mark excuses that.
`TestOnlyAMarkedTestsOwnFailureIsExcused` shows it. Both scenarios still fail for their own bugs alone.

## What held on real processes

- A cluster was salvaged with `recover`, then loaded, dealt afresh and restarted. For 20 s of that its indexes were touched with `chmod -R` ten times a second.
  No node logged damage or started over, and every answer was right.
- In `TestRedealLetsAShareNumberMove`, `TestSiteKeyIsChangedWhileDisksAreLost` and `TestSiteKeyIsAddedWhileItsLeaderDies`, leaders change and keepers start over.
  No log spoke of another log's entry or of a wrong table.
- The least reserve doubles the one that `TestAnotherAcceptorsShardsTakeNoneOfTheQuota` asks for. It still passes.

## What is left, by reading only

- **Budgets on a critical disk are for each shard, and the reserve is the machine's.** What clients and the sweep may write in a pass grows with the shards on a disk, so
  [the margin that was worked out](bugs/keepers-filled-by-their-index.md#an-independent-attempt-to-break-it) holds for one. All are still held near the end of the room.
  The least reserve does not grow with the shards either, and its eighth may be less than the 2 MiB that one command may write. [Since fixed](bugs/one-reserve-for-many-shards.md).
- `cert retire-authorities` is refused while a shard has no serving leader and a keeper of it is down. Its advice to stop the node did not help then, and [has been changed](bugs/trust-withdrawn-from-silent-nodes.md#the-way-out-of-a-refusal-in-an-outage).
- An acceptor forgets at a restart the rot that it had found and that was not yet repaired. Since the scrub now goes on where it was, only the next pass finds it again. [Since fixed](bugs/rot-forgotten-at-a-restart.md).
- The runner still excuses any other failure that a marked scenario reports, also one in its setup, or a broken promise in the round that `TestLatencyIsAsUsualSoonAfterHealing` runs.
  A scenario that cannot mount a disk or make a namespace is reported as not run, and a marked one that passes is reported too, but neither fails the command.

## The tests that were changed

The liar's listener that can gather TLS records, the added flood of renewals, and the logs that a failed CLI test prints change no limit or assertion.
A renewal that is refused leaves its link open, so that flood does go on. Every name in the runner's list exists, once, and a name that matches nothing fails.
