# Power loss on ten machines

Killing a process leaves the page cache, so it cannot show a missing sync. This ran at 146763e on ten
VMs in five zones with the `larkspur` round trips, each holding only its own key. An eleventh ran

    blindlog bench --config cluster.toml --rate 9000 --duration 130s --records 30000 --read-back \
      --mix overwrite=50,insert=6,cas=3,txn=3,delete=3,read=30,patient=1

A power loss killed the node without closing its connections, and dropped what it had not synced.
Each came back 3 to 4 s later. Cleaning and recycling ran throughout.

| second | lost power |
|---|---|
| 12 | the leader |
| 20 | both acceptors of provider-a |
| 28 | site-b |
| 36 | the next leader |
| 44 | acceptor-1 |
| 54, 74 | all ten |
| 94 | all ten, and every keeper's disk was emptied too |

About 690,000 writes were acknowledged. No answer was wrong, and all 94,200 records read back. No
keeper found its store damaged. After all ten, a leader served 0.7 and 1.3 s after the keepers
started; with empty keepers it took 5.7 s, to rebuild 1.5 GB from the acceptors.

## Again, with three shards

At d3994e2, after cleaning and the recycling of files had changed, two clients ran the same mix at
9,000 requests/s for 112 s. The power was cut to a keeper, then to provider-a, and then three times
to all ten; the last time every keeper's disk was emptied too. About 571,000 writes were
acknowledged, no answer was wrong, and all 82,814 records read back.

## With two acceptors staying down

[`verify/machines`](../docs/separate-machines.md) now repeats such runs. At 4,500 requests/s all ten lost power, and eight were started 4 s later. In all but one cut
the keepers were first partitioned from everyone, so that no packet under way arrived.

| commit | acceptors that stayed down | every keeper saved a write after |
|---|---|---|
| 391c1fb | 1 and 2 | nothing in 20 s, and no record could be read |
| c13b884 | 1 and 2; 3 and 4; 6 and 7 | 1.7, 1.5 and 1.4 s |
| 0005166 | 1 and 2; 3 and 7; 2 and 5; 5 and 6 | 1.9, 1.8, 1.8 and 2.0 s |

The two later runs had 694,000 acknowledged writes. No answer was wrong, and every record was read back from every keeper while the last pair was still down.
The partition gives the disks some 200 ms more than a true cut would, so these runs say more about writes under way than about syncs.

## With values

At df487ff, with [cold records and files of 2 MiB](../docs/separate-machines.md#power-loss-during-garbage-collection), at 3,000 requests/s. Each node compacted in a fifth to three fifths of
the seconds in which it ran, and trimmed in more than half. A run cut the power 10 to 13 times, each for 4 s: a keeper or a site with acceptors beside it, three or four times the leader's among them;
machines at random; and five or six times all ten, now with one command and no partition before it. The last two of those also emptied every keeper, and after the last, two acceptors stayed down.

**First we had to make the check able to fail.** A scratch build wrote fragments and values and skipped their `fdatasync`. Then all ten lost power, and the keepers were emptied.

| that build | result |
|---|---|
| With direct I/O, as it ships | **Passed.** These VMs keep direct writes. |
| With buffered I/O | Failed. Every acceptor lacked the fragments of 7 to 22 slots, and the cluster stopped: `slot 6191 ... has too few shares left`. |

So two of the three runs used buffered I/O, which is what the product does on a file system without the other.

| sharing | I/O | acknowledged writes | writes again after all ten | with two acceptors down | with empty keepers | with both |
|---|---|--:|---|---|---|---|
| `ssms` | direct | 372,147 | 1.1 and 1.5 s | 1.6 and 1.5 s | 9.1 s | 5 s after `declare-lost` |
| `ssms` | buffered | 240,894 | 1.4 and 1.0 s | 1.4 s | 9.9 s | 12.5 s, with `declare-lost` after 8 |
| `shamir` | buffered | 259,321 | 1.2 and 1.3 s | 1.7 s | 15.7 s | 16.9 s |

No answer was wrong, and every record was read back from every keeper while the last pair was still down. No node found a file damaged.
The first run's last rebuild was of 63,000 values. In both `ssms` runs, the last rebuild met a slot in flight that no keeper was left to vouch for, and `status` asked for `declare-lost`, as it should.

While they waited for that, two keepers took the lead from each other every 0.75 s. And with no progress to go by, `status` gave a standby 195 years to catch up.

## What this does not show

- In the first two runs, "all ten" was acceptors and keepers half a second apart, in both orders, not one instant.
- These VMs keep direct writes and never tear a block. So with direct I/O a run tests the hard state, the index, file
  names and lengths, but not the sync of shares or fragments. The simulator's disk drops and tears those.
- The first two runs were made by hand, once each.
