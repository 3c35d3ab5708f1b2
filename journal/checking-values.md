# Checking large values

An independent check of [value separation](value-separation.md): read the code for what could go wrong, then try that on real
processes under recorded load. [verify/PROMISES.md](../verify/PROMISES.md#large-values) lists the promises.

    cd verify && go run ./campaign -only ^values -parallel 3

## What the old campaign could not see

Its load has values on both sides of the threshold, but few that outlive their slots. Its way to make garbage, overwriting 128 KB values,
now hardly moves the trim point. And it reads back from keepers, which says nothing about an acceptor's fragments: five of seven would hide a
failed backfill. So these rounds save an archive first, turn the log with long keys, and end by leaving three acceptors the only source.

## What failed

All six were predicted from the code or from a target, and seen to fail before the fix. None gave a wrong answer.

| what happened | cause | fix | round |
|---|---|---|---|
| The cluster stopped for good, with only two acceptors down. A third had come back with its quota full of dead fragments. | A leader sent releases only once it served, and it needed that acceptor's vote to serve. | It also sends them before, if a needed acceptor is low on space. | `space/0` |
| After a delete at a full quota, a keeper freed nothing until the next write. | An idle watch kept the snapshot from before the deaths were released. | It renews its snapshot every second. | `space/4` |
| A standby that started over passed its quota and its reserve. | It cannot tell which kept values are dead until it has replayed the log, which brings their successors. | When low on space it drops them all, and fetches those that live. | `space/3` |
| A wiped standby on a slow link started over four times in 70 s. | The log came with its values, more slowly than it was trimmed. | One that is far behind is fed headers alone. | `overload/3` |
| Files deleted under two running acceptors were never repaired. | The scrub read through cached handles. | It opens files by name. Found at the same time by the tests of `values`. | `damage-unlink/0` |
| 300 lost values took 303 repairs, each waiting for a heartbeat when idle. | Survivors lie in scattered slots, and each was reported by itself. | Neighbouring absent values are one range. | `sparse-repair/0` |

The first fix for the slow link went by how far the feed had *sent*, and changed nothing: 32 MiB in flight was more than the whole log.
It now goes by what the standby has *applied*. Its round was wrong at first too. It required a standby to catch up over a link
slower than the load, which only a lull allows; it now counts the starts for a minute, and then lifts the limit.

At 6c23036 all 67 rounds ran in both sharing modes, under 487 faults, and 132 of the 134 passed. In one a watcher was sent events twice, which is fixed; in the other a wiped standby
started over twice, which is not. See [the later check](checking-the-request-path.md#the-long-runs).

## What is left

- A release before serving is one more cut in the order of deaths. An acceptor that feigns a full disk while a new leader has no quorum yet learns
  which values died in the slots that were in flight.
- Scattered rot is still repaired at one range, and a lost file at 1 MiB, for each round: ten a second when nobody reads. For an acceptor that has lost
  most of its files, wiping it is quicker.
- Releases also go at one statement a round, which is 655,000 addresses a second without reads. 40,000 deaths a second need 640,000. With a
  longer `election_timeout` and no reads, acceptors should hear late and hold more garbage. This is from the code, and was not tried. *[Since fixed](bugs/releases-at-the-peak.md).*
- A leader that has just started can backfill nobody until it has counted its index. That was not timed with a large one.
- Archives here are 14 to 100 MB, in files of 512 KiB, on one machine, with folders in memory. No power was cut.
