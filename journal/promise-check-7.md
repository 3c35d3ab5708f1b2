# The seventh check

An independent check of six votes, spread values, large transactions and deletes, leases, erasure, the audit trail, wildcard rights and the JSON gateway.
The tester wrote none of these. Each was tried on real processes as it came, on three cores of a machine with a load average of 120 to 440.

**No write was lost. Two wrong answers were found, and are fixed.** The single scenarios below ran on several builds. The whole list, of 113 promises, [then ran at 1c03cf06](#the-whole-list):

    ./promise-check -seed 26700 -parallel 12 -earlier path/to/blindlog-a8e91248

## What broke

| bug | found by | outcome |
|---|---|---|
| A large delete's answer named a revision after a put that had waited for its range. A client that watched from there never heard of that record. | Reading, then `large-delete`, in both trials that were answered | Fixed. The scenario then held. |
| With five acceptors, a term was never established if it learned that its recovered slots were committed just after an opening that called them local. | Reading | Fixed, with the script `local_slot_found_committed_holds_up_no_opening`. |
| Watches missed some dozens of revisions just after a keeper began to serve them. | `odd-tuning`, in the whole list | Fixed. |
| A backup that ends in the middle of a large delete restores a part of its range. | Reading | Not tried. |

## The whole list

112 runs recorded 2,045,952 requests in 640 s. 111 held, among them `limits`, `json-failovers-shards` and `spread-pieces-shards`, which are described below as not run again. Twenty promises have no scenario.
The last quarter of the runs overlapped the build of the fix below, so some used that program.

**`odd-tuning` broke W1,** and with it L2, O8 and M1. After all keepers were rebuilt from shares, one watch missed seven changes between revisions 13,343 and 13,373.
The rebuild was not the cause. For erasure, each new watch renews the snapshot of its keeper's tail. The tail's task took its starting place from that same field, so a second watch
that came before the task first ran made it skip the batches in between. Every restart of a keeper with several watchers could do that. The task now gets its starting place as an argument.
`TestWatchesThatBeginTogetherAtAFreshKeeperMissNothing` failed in two of four runs before the fix, with eight restarts in each. It now makes twenty.

## Six votes

The argument was read against replayed watermarks, more than two wiped disks, the joint step, readmission and a new leader's opening. None lost a write.

The older scenarios strike under load. There an honest witness soon hears that earlier slots committed, and recovery waits for those, which could hide a wrong rule for the last slot.
So `last-write` sends one put, with the fewest votes and copies that will do, and lets nobody hear that it committed. Then all keepers and two voters forget it, and two more voters are out of reach.
It held at d65b714c. **With a local slot committed on five votes, the same seed lost the write.** Its trials with no standby never got their answer in time, so they showed nothing.
`stranded`, `stranded-forgotten`, `amnesia`, `zones` and `late-site` held there too. Later edits to the rule's code were only read, and the fix of the stall not even that.

## New scenarios

Seeds 26001 to 26007 were used.

| promise | scenario | result |
|---|---|---|
| B1 | `backup-disk`: the disk with the backup and its key fills up and loses power | Held. |
| L9 | `bundles`: up to 4,000 records and 20 MB, through 14 failovers | Held, with 29 saved. |
| L17 | `json-failovers`: HTTP/1.1, HTTP/2 and gzip, with ids | Held. With shards the harness sent another client's JSON with the wrong certificate, and so reported L14. That is mended, and was not run again. |
| L18 | `large-delete` | Held after the fix. |
| L19 | `leases-chaos`, `leases-failovers-shards` | Held. The second was first too starved to be judged, and was run again with its seed. |
| S14 | `erase`, with and without shards | Held. It does not search the disks. |
| S15 | `audit`, without shards | Held, for 799 puts. |
| | `spread-chaos`, `-pieces`, `-liars`, `-replace`: batches of 8 KiB make every keeper spread | Held. |
| | `spread-pieces-shards` | **Reported A6 broken,** with a right history. The script meant to spare the link to the leader, but cut two keepers that each led a shard. Both then refused that shard's calls for as long as the cut lasted. It now spares all keepers, and was not run again. |

`limits` reported L9 and W3 broken, when a put took 280 ms: 31 MiB were not saved in 10 s, and a watch ran out of its deadline. Such calls are now not judged while the harness is starved. It has yet to be run on a quiet machine.

## The campaign, with request ids

    go run ./campaign -ids -seed 71 -soak 100
    go run ./campaign -ids -seed 72 -soak 60 -shards 4

| shards | rounds that passed | faults | requests | which |
|--:|--:|--:|--:|---|
| 1 | 26 | 504 | 540,631 | All pairs, the leader and two, zones, beyond the budget, the soak, and the named liars |
| 1 | 3 | 67 | 78,298 | With seed 73: `values-soak/0`, and two rounds with `-spread -leases` |
| 4 | 11 | 216 | 399,403 | Five of pairs, and one each of the leader and two, zones, beyond the budget, the soak, leaders and nesting |

No write was lost or doubled, and none was left without an outcome. A repeated write can be told only that it was done, once the records of its answer have left these trials' short history.
23 of those rounds ran on 3a2db216. **Both campaigns were stopped before their end,** so moves, crowds and nearly all rounds about values have not run with ids.

Three rounds of the soak first failed, in the wait for a pass of cleaning. That wait was wrong, and [was replaced](changed-checks.md#six-votes-spreading-leases-erasure-and-the-gateway). They then passed with their seeds and the same program.

## Not checked

Cleaning in troughs and writes through the page cache were read only in part, and met only `recycled`, `shards`, `spread-pieces-shards` and `values-soak/0`. No scenario makes a link grow its streams, or rolls an upgrade.
[Half of the mutants](mutants-at-3a2db216.md) ran. The three new [fuzz targets](fuzzing.md) had 200 blind mutations each, and no guided run. JSON and the audit trail's pages have no target of this check's.
