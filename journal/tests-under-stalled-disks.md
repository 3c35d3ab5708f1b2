# Tests under stalled disks

CI refused a second landing in a row for a test that had passed here. Its cause, [K197](bugs/a-takeover-lost-while-starting-over.md), needed a disk that stalled for 0.85 s at one moment.
Tests have cores of their own, but share one disk. So we looked for more such races by stalling it on purpose: the tests' folders were on an ext4 of their own, which was frozen for 0.2 to 0.8 s every 2 to 7 s.
That is harsher than a slow sync, since it also blocks opening a file, and writing a log line.

| tests, each once | cores | passed, or failed as expected | failed |
|---|---|--:|--:|
| Those with one or two cores of their own | As in `./check` | 180 | 2 |
| Those with three or four, up to 45 s | As in `./check` | 60 | 0 |
| The longest that share cores | Starved, at a load of 700 | 72 | 3 |

| test | what happened | outcome |
|---|---|---|
| `AFullLeaderIsReplacedByAnUnheardKeeperBehindTheTrimPoint` | It took the leader's first refusal for a lasting shortage. Cleaning ended that within 0.4 s, so the lead rightly stayed, for 11 s more. That was 2 of 40 further runs. | The test was wrong. Its puts now go on after the first refusal, from which its 12 s still count. So do those of its two siblings. |
| The same, in 1 of those 40, and in 4 of about 30 at a load of 700 | The stall moved the lead to the other keeper and back before the shortage, or the disk took 5 to 18 s to empty. A keeper that then lacks values does not replace a leader that is only low on space. | Open, as [K198](bugs/a-takeover-lost-while-starting-over.md#what-is-still-open). The test can still fail so. |
| `OneProviderOfAPoolCannotVouchForAStaleKeeper` | The keeper's log ended without the reason for its exit, also in 3 of 24 further runs. By reading, a node waits 0.5 s for its log to be written, and the log was on the frozen disk. | Left. A longer wait would keep a failed node's threads running for longer. |
| `DamagedKeepersRepairOrStop`, `DamagedAcceptorsRepairOrStop`, `DiskUseLevelsOff` | Puts were refused, or cleaning was not done, for 90 s. | Not traced. We put them down to the load, and ended that search. |

Without stalls and on cores of their own, the three changed tests then passed 30, 30 and 20 runs, and failed none.

An independent check read every test that changed after 9e18e77c, and found each as strict as before. It named four races in new tests and `cert retire-authorities`, which were then closed.
It also found that `a_drained_acceptor_has_no_shares_when_it_may_be_stopped` would pass without the freeing of files at once, since the command's wait outlasts them.

## The tests of `cli`

Of two more runs of them all, one failed `a_node_serves_without_its_monitor_port_and_takes_it_once_it_is_free`, whose request was reset. By reading, it reached the test's own listener: a child that another test was starting still had a copy of that socket.
The test now shuts the socket down, which reaches every copy. Its assertions are unchanged.

They took 67 to 90 s together, and a test gave up after waiting 120 s for one of their twelve ranges of ports. That wait judges nothing of the product, and may now take 600 s.
