# The tenth check

An independent check of 7187d96c and of the changes after it. The tester wrote none of the product's code.

**No write was lost or doubled, and no answer was wrong. But five scenarios of the promise check failed, and only a small part of the campaign was run.**
The machine was shared and slow, and we ran too much on it at once.

## The promise check, at ebf8e997

All 121 scenarios ran with seed 29100 and a8e91248 as the earlier release, 16 at a time on 28 cores, at a load average of about 300. 112 held, four were too starved to be judged, and five failed.
Those four (`heal`, `json-failovers-shards`, `full-acceptors`, `rolling-shards`) then held on four cores each. In the second, connections had kept timing out for four minutes, which resembles SL9.

| scenario | broke | cause | on four cores |
|---|---|---|---|
| `backup-disk` | B1 | **The product.** `backup --follow` outlasts a full disk only once it is following, and these began on one. The backup stayed whole, and restored everything. | Not run |
| `backup-gaps-shards` | W2 | **The product.** One watch reached the emptied cluster in mid-restore, and was cancelled with `the cluster is being filled`. | Held |
| `abandon-killed` | L1, and so L2, O8 and B1 | **The harness.** `quiesce` does not stop its Compact. One reached the cluster 0.4 s after that had begun anew on empty disks, and was rightly told `future revision`. | Not run |
| `upkeep` | O7 | The harness kills `site-key change` after 2 s, and hands out the bundles. The command had committed but not yet saved its files, so the keepers got no key. The next try ended the change. | Held |
| `moves` | H4 | A rebalance had made three of four moves in its 90 s. The median write took 1.9 s. | Held, in 60 s and not 505 |

The check fixed none, and changed no scenario. A pass does not clear the second, which is a race.
For the first we guessed that a power cut had brought back the file that filled the disk, and synced its removal. It failed again, since the disk can also fill before the first write, so we took that back.

The first four were fixed later. `--follow` waits for room from its start. A watch takes a closed shard for a silent one at every step, where it did so only when it confirmed its snapshot.
`quiesce` stops Compact too, and `upkeep` kills the command once it has said to hand out the key.

## The campaign, at ebf8e997

With `-ids -seed 94`, 10 of the 125 rounds ran to their end, and all passed, with 178 faults and 734,688 requests:
`zones/0`, `beyond-budget/0`, `soak/0` to `/2`, `liars/0`, `values-overload/0`, `crowd-leader/0`, `crowd-outcomes/0` and `crowd-slow-link/0`. We stopped others midway, to free the cores.

## Backups, erasure and the audit trail in the campaign

Each had scenarios in `verify/backup` or `verify/compat`, and in the promise check. None was in the campaign, so none had met its random faults, or been held against its history.
Six rounds now do that (`verify/custody`), which makes 131 without shards and 149 with four. `./check` runs only their planted histories, which have no clock and no randomness.

| round | does | requires |
|---|---|---|
| `backup/0` | A backup follows through six episodes of faults, and is killed at random. New clusters of one or two shards are restored as of its end, and of a random time in each episode. | Each folder fits the history as a read at that time, with its versions and revisions. At least three of the times are restored. No key or value is in the backup's files. |
| `backup/1` | The same with 256 KiB of history and damaged disks, so it takes differences. | The same, but it may refuse any time except its end. |
| `erasure/0`, `/1` | `erase` begins within 3 s of a fault of the leader, six times. Then some nodes get their disks from before. One round keeps all history. | No keeper has the patient, now or at an old revision, and the neighbour is whole. Once `erase --status` succeeds, no file has a tracer that was found before, even when decrypted. |
| `trail/0` | Leaders are frozen and cut off, but no keeper crashes. Then all keepers are wiped. | Every answered put and plain read is there, with its keeper and revision, and none that no client made. Earlier seals still fit. |
| `trail/1` | The same under the soak's faults. | A keeper may lack only the last calls before its next start. |

`TestPlantedCopies` and `TestPlantedTrails` give the checkers six wrong copies and seven wrong trails.

All six have passed without ids or shards (seed 1), and with ids and four shards (seed 95). The last of those was `trail/1` at ebf8e997, on six cores. On two it had failed as `nesting/0` did below,
at 27 requests a second, with the value left only in one trimmed file that awaited reuse.

They leave out: whether a restore has one revision across folders; the last second of a backup that follows, since a plain run ends it; sealed values and shares on disks after an erasure; deletes and comparisons in the trail.

The secrecy audit already erases a patient and reads the trail while providers record, and searches for those keys. It takes no backup. The backup's files are searched in `verify/backup`, and now here.

Three mistakes of ours:

- The first `backup/0` failed, since it drew the episode with damaged disks. That waits for a deleted record to leave the files, which 4 GiB of history prevents. It now draws from the others.
- The first checker let a put be in the trail twice if another put to that key had no answer. A planted trail showed that.
- `trail/1` failed with four shards (seed 95), for a read that was missing with no crash after it. We started the cluster again, and the read was in the trail. The checker had counted two equal reads,
  of a shard that stayed at one revision across a crash, and blamed the later for the loss of the earlier. `TestACrashExcusesOnlyTheEarlierOfEqualReads` has the case.

## The campaign with four shards, at 7187d96c

With `-ids -seed 95 -shards 4`, six rounds at a time on 16 cores, at a load average of 200 to 400. A round took about 1,000 core-seconds, so we ran 20 of the 143.

| rounds | passed | faults | requests | unknown writes |
|---|--:|--:|--:|--:|
| All of `leader-and-two`, `zones` and `beyond-budget` | 8 of 8 | 105 | 214,586 | 0 |
| `ranges/0` and `/2`, `leaders`, `nesting`, `ghosts`, `moves/0` and `/1`, `power-cuts`, `interruptions`, `watched-moves/0` and `/1` | 11 of 12 | 189 | 482,041 | 0 |

**`nesting/0` failed:** a deleted value was still in the keepers' files after 90 s. Cleaning is paced by writes, and the round got 31 requests a second through, where it aims at 1,000.
Cleaning was not stuck. All four shards had trimmed over 1,200 slots, and the segment in question had been cut from slot 1,082 to 1,281 five seconds before the end.
At ebf8e997 it passed unchanged on four cores, with 49 faults and 66,038 requests.

We abandoned two earlier starts before any round had ended: one at a load average of 340, and one because nine clusters saturated the disk. The rounds above had their folders in memory.

## Changes that we read

| commit | change | verdict |
|---|---|---|
| c3ab3d0a | Tests that pin a known wait | Additions only. No property changed. |
| 5082ebeb | The tests' clients close their watchers in the background. | No assertion changed. |
| d545bd80 | The forged seal has its first real link zeroed. | As strict. |
| 2a0f7f4d | `apply` names the settings that need a restart. | It changes only what is printed. Stricter. |
| a3976d89 | Paced credit | It only orders and delays writes that have not been sent, so it cannot lose one. One story is added, and the changed tests are as strict. |
| a37a8802 | `TestAnOverloadedSlowLinkStillSavesWrites` gets four cores for two. | **Looser.** We asked for a run with the nodes alone on two cores, and it still collapsed, so the fault is the product's (SL9). Undone by ac1c1b17. |
| 74e06714 | The chunks of a pass overlap. | By reading, no dead row can return. It was taken back before it landed. |

## Not run

115 rounds without shards, and 123 with four. That includes all of `pairs` and `steps`, and nearly all of `values` and `liars`.

Crowding does not pay. `trail/1` took 89 s on six cores of a nearly idle machine, and got through 4 of its faults in 319 s on two of a full one. Give each round four cores:

    go -C verify run ./campaign -ids -seed 94 -parallel 8
    go -C verify run ./campaign -ids -seed 95 -shards 4 -parallel 6
