# Tests that changed with the fourth round of fixes

An independent check read every change to an existing test, harness, mutant and list of tests from ba39ba2d to 0599fb3e, and the new tests too. It ran nothing. `./check` itself did not change.
Renames, moved code and added assertions are left out.

## Looser at 0599fb3e

| test | change | what goes unnoticed | what makes it as strict |
|---|---|---|---|
| `a_pass_that_makes_the_disks_low…` | It gets 30 s for each pause, as [the last check](tests-changed-in-the-third-round.md) asked. But the cap of 310 s is gone. | Any number of pauses. Endless ones hang the script. | Cap the time at 310 s again. e0655418 has since done so. |
| `TestLeasedRecordsAreBackedUp…` | It must now pass, within 90 s. As an expected failure it had 45. | A backup of 45 to 90 s. It takes about 30, and the bug took two minutes, so the bug still shows. | Allow 45 s, on cores of its own. On shared ones that would be unsteady. |
| K165's expected failure | It runs on real processes, as the last check asked. It allows twice the quota and reserve, as its control does. The unit test allowed them once. | A fix in part would pass. | Narrow both bounds once it is fixed. |

## Found, and mended

The check read these mends too.

| test | fault | mend |
|---|---|---|
| Two restores beside frequent Compacts | They could fail now and then. Compacts could overtake the restore's watch before it was made. | The product begins that watch again. |
| The promise check of upgrades | All its faults came after `upgrade`, and none before. | Half of the runs have them before. 0.1.0 must refuse the folders at once. |
| TO3's unit test | Nothing checked the uptime of the backup's own machine any more. | A new test does. |
| `TestLeasedRecordsAreBackedUp…` | It had lost its limit. | See above. |
| Two new controls on btrfs | They had only 15 s for a read. One could pass on disks that never filled. | They have the usual 90 s. That one must be refused for space. |

## As strict, or stricter

| test | change | why |
|---|---|---|
| `TestAWatchBesideStalledCalls…InSmallPages` | It has 800 stalled watches, not 320. This was changed after it had failed. | The old setup was wrong: the room was free again too soon. The checks and limits are the same, and the load is heavier. |
| Three scripts of refused puts, `a_leader_is_sent_each_fragment_once`, liars with an earlier life, `stray_ids_of_long_ago…`, the id behind the proxy, K166 | They are mended as the last check asked. | The scripts of refused puts try again only if cleaning moved. The id's test has two shards, as at first. |
| The expected failures of K27, K109c and K151 | Each gives its message only for its own bug. | Any other failure now counts. |
| The expected failures of OP11, BK21, TO3, TO5 and TR5 | They must pass. | Their demands are kept, but for TO5's limit. What is left of each has a new expected failure. |
| TR4's expected failure | A test on real processes replaces it, and must pass. | It compares the trail itself. What is left is expected to fail. |
| `TestAStandbyKeepsToASmallQuotaAndRecovers…` | It counts all files, and not only values. | The bound is the same. |
| The awkward keeper of the examples, and `bench`'s store | They are more awkward. | The old demands stay. |
| Mutants | One patches a new line. Seven are new. | No rule is dropped. |

## New tests that show little

None asserts nothing. Each new expected failure has a control, or a message of its own.

| test | why |
|---|---|
| `TestAKeeperThatIsStoppedOnAFullDisk…` | It looks only for the last of its 50 reads. |
| `TestAnImageOfAKeepersDisk…` | On a slow disk the image may lack the read, and it then passes anyway. |
| `TestAKeeperThatMissedTheUpgrade…` | It caught its bug in only two runs of three. |
| K195's unit test | It tests the queue alone, and the rule has no mutant. |

## Time limits to watch

By reading, each has room for a machine that is a quarter slower.

| test | limit |
|---|---|
| `TestStalledCallsThatReadAgain…` | 20 s for 210 MiB. It is listed as taking 6 s. |
| `TestAWatchBesideStalledCalls…InSmallPages` | It must read its pages in the 4 s for which the room stays used up. |
| The Java example beside the awkward keeper | A renewal is repeated after 2.5 s, and the library gives up after 5. |
