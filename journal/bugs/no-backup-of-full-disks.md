# Full disks stopped a backup and a check of the trail, and hid deletes from both (TO5, TO6)

**Who found it.** An independent check of the operator's tools. The last two rows were leads from reading.

| id | how it showed | cause | fix |
|---|---|---|---|
| TO5 | With no free byte at three acceptors, reads worked, but `backup` was silent for two minutes and failed. | It read its note, and how far a load had come, by commands in the log. | Both are reads now. A note that is not taken in 10 s is given up, and the run says so. |
| TO6 | On nearly full disks `audit --verify` checked nothing. | It first had to store a page of seals. | It checks all without one, and prints no new seal. |
| | `audit` lacked saved deletes while the disks were held for cleaning. | Their events waited in the queue, and searches read only pages. | A search opens with the queue's events. |
| | A following backup lacked them while the disks were low. | They became pages only once that saved room. | They do so in time while a backup asks for pages. |

**Tests.** Those in `verify/scenarios/full_backup_test.go`, and `a_search_opens_with_the_events_that_are_in_no_page_yet`.

**Cost.** On low disks a following backup costs a page of 300 bytes for each client that has deleted in four seconds. While the disks take no page at all, a backup lacks the events of the last writes before that.

## Records with a lease

A backup asks for the TTL of each record's lease, and LeaseTimeToLive goes through the log. To go on without it was rejected: a timeout in any outage would then store a lease as ended.
It now asks only for the granted TTL, which a keeper of the leases' home answers by a linearizable read. One of 0.2.0 ignores that field. Test: `TestLeasedRecordsAreBackedUpOfAClusterWithNoFreeByte`.

## A long queue

A search read only as much of the queue as one command folds, 4,096 rows or 2 MiB. So on held disks `audit` could still lack saved deletes. It reads all now: `a_search_opens_with_more_events_than_one_command_folds`.

## What is still open

A backup copies pages, and full disks take none. So it lacks the calls that wait for room, says so, and gets them in a run after there is room. To copy them from the keepers' memory would need a second kind of pack, and a restore that drops them where their pages came later.
`TestABackupOfFullDisksHasTheLatestReads` is expected to fail.
