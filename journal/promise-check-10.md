# The tenth check

An independent check of 7187d96c and of the changes after it. The tester wrote none of the product's code.

**No write was lost or doubled, and no answer was wrong. But only a part of the campaign was run:** the machine was shared, and slow.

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

They leave out: whether a restore has one revision across folders; the last second of a backup that follows, since a plain run ends it; sealed values and shares on disks after an erasure; deletes and comparisons in the trail.

The secrecy audit already erases a patient and reads the trail while providers record, and searches for those keys. It takes no backup. The backup's files are searched in `verify/backup`, and now here.

Three mistakes of ours:

- The first `backup/0` failed, since it drew the episode with damaged disks. That waits for a deleted record to leave the files, which 4 GiB of history prevents. It now draws from the others.
- The first checker let a put be in the trail twice if another put to that key had no answer. A planted trail showed that.
- `trail/1` failed with four shards (seed 95), for a read that was missing with no crash after it. We started the cluster again, and the read was in the trail. The checker had counted two equal reads,
  of a shard that stayed at one revision across a crash, and blamed the later for the loss of the earlier. `TestACrashExcusesOnlyTheEarlierOfEqualReads` has the case.

## The campaign with four shards, at 7187d96c

With `-ids -seed 95 -shards 4`, six rounds at a time on 16 cores, at a load average of 200 to 400. A round took over 1,000 core-seconds, so we ran 20 of the 143.

| rounds | passed | faults | requests | unknown writes |
|---|--:|--:|--:|--:|
| All of `leader-and-two`, `zones` and `beyond-budget` | 8 of 8 | 105 | 214,586 | 0 |
| `ranges/0` and `/2`, `leaders`, `nesting`, `ghosts`, `moves/0` and `/1`, `power-cuts`, `interruptions`, `watched-moves/0` and `/1` | 11 of 12 | 189 | 482,041 | 0 |

**`nesting/0` failed:** a deleted value was still in the keepers' files after 90 s. Cleaning is paced by writes, and the round got 31 requests a second through, where it aims at 1,000.
Cleaning was not stuck. All four shards had trimmed over 1,200 slots, and the segment in question had been cut from slot 1,082 to 1,281 five seconds before the end.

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
