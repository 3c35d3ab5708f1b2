# A crash dropped saved writes from the audit trail (K109a)

**Who found it.** An independent check of the admitted limits.

**How it showed.** A keeper answered a put, and was killed within four seconds. The record was saved, and the trail did not say who wrote it.

**Cause.** A write's event waited in the memory of the keeper that took it, as a read's does.

**Fix.** The keeper sends the event with the command. If the command changes anything, the leader adds the event to a queue of rows in the same slot, and says so in its reply. The keeper then
leaves the call out of its own pages. Every four seconds, or for `audit`, `backup` and `erase`, a keeper makes pages of the queue, and one command puts them in its place.
A keeper that gets no reply records the call as `unknown` too. Both events have one time and serial number, and `audit` prints the one that knows more. It takes effect at `upgrade`.

| rejected | why |
|---|---|
| Answer once the event's page is stored | Every write takes two commits, and one that is saved but not answered is still missing. |
| Keep the events in a file of the keeper | Without a sync they go with the power, and in any case with the disk. |
| Keep the queued event only until the keeper's own page covers it | That page goes to any shard, so it takes a second protocol to release the event. |
| Make the pages in the executor | Deflating takes tens of microseconds for each client, and every write would wait. |

**Tests.** `TestAWriteThatWasSavedJustBeforeACrashIsInTheTrail`, `TestASavedWriteThatWasGivenUpIsInTheTrailOnce`, and those of `records/witnesses.rs`. The campaign's checker now excuses no saved put.

**Cost.** About 60 bytes and the key in each write's header, and two bytes in its page. Writes have pages of their own in each shard, so a light load fills the trail up to twice as fast.
On a full disk each delete keeps its event, which pages shrink to some 20 bytes.
If half a million other lines lie between the two events of a call, `audit` prints both. Changes of the cluster itself, such as `Configure`, are no commands of the record store, and still wait in memory.
