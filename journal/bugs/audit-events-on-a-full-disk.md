# Events of deletes kept a disk full, and a Lock showed twice (TK4, TK3)

**Who found it.** An independent check of [the fix for K109a](a-saved-write-missing-from-the-trail.md), which caused both.

| id | how it showed | cause | fix |
|---|---|---|---|
| TK4 | On a full disk a client deleted every record, 400 at a time with comparisons. The log grew from 16 to 23 MiB, and puts stayed refused. | While the disks were low, events became pages only once they had 256 rows. These were 76 very large ones. | One large event is enough. |
| TK3 | A Lock that outlasted an outage was listed twice. | Its keeper and the leader both recorded it, and `audit` dropped only a twin that knew less. | It also drops one with the same lines. |

**Test.** `one_large_event_is_worth_a_page_on_a_full_disk`, and `TestALockThatOutlastsAnOutageIsListedOnce`.
