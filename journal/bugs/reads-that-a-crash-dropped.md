# A crash dropped reads and denials from the audit trail, and raised no alert (K109c)

**Who found it.** An independent check of the admitted limits.

**How it showed.** A keeper answered a read, and was killed within four seconds. The trail lacked the read. Only a `KeeperStarted` without a `KeeperStopped` hinted at that.

**Cause.** Events of calls that change no record waited only in the keeper's memory.

**Fix.** A thread mirrors the unstored events in an encrypted file, and an answer waits until its event has been written there. The next run stores what the file has.
The file gets each page's id before the page is sent, so a search drops a page that both runs have stored. A copy of the file does not decrypt, since an image would bring back calls that have been stored since.

A run that ends with no call lost leaves a note of since when that has been so. Without that note, the next run's `audit_unbroken_since_seconds` begins anew, and the alert fires.
A counter would not do: it starts at 1 after each crash, and a wiped keeper cannot know that it ran before. The monitoring does.

An independent check moved a stopped keeper's folder with `cp`, which lost its unstored calls with no alert (TR3). A file that does not decrypt now raises it.

**Tests.** `TestReadsAndDenialsOutliveACrashOfTheirKeeperWhichRaisesTheAlert`, and those in `spool.rs` and `unstored.rs`.

**Cost.** Each read waits for another thread's `write`, which concurrent reads share. Unstored events take twice the memory, up to 16 MiB more, and the files up to an eighth of `reserve_bytes`.

## An image of the disk's blocks (TR4)

The same check put back such an image, which keeps the inode. The keeper stored the reads of the four seconds before it again, under a new id, and `audit` listed them twice. A power cut could do the same, if the file kept a call and lost its page's id. The promise check saw one denial listed twice after its crashes and power cuts (PC20), which fits that.

A page's id is now a hash of its oldest sheet's number and first event, which the file has too. Pages from the file rank below whole ones by the id's low bits, and `audit` shows only the highest of each hash. No format changes.
To drop equal lines was rejected, since two reads in one millisecond can be equal. So was binding the file to the boot id, which would trade lines that are doubled for lines that are lost.
The whole page is the older, so a search reads it first, or within the 500,000 lines that it sorts. Test: `TestAnImageOfAKeepersDiskListsNoReadTwice`.

An independent check read that a page from the file could hide other clients' calls, if it was laid out otherwise than the stored one. So each sheet from the file now has a page of its own, and only a page that has that whole sheet outranks it.

## What is still open

A page's id names only its oldest sheet. So an image or a power cut can still double the calls in its others: of a client's second certificate, past 256 KiB, or of small clients that share a page before `upgrade`.
`a_stored_page_outranks_each_of_its_sheets_from_an_image` is expected to fail.

The file is not synced, and goes with its disk. `TestAReadIsInTheTrailThoughItsKeeperLosesItsDisk` is expected to fail.

| rejected | why |
|---|---|
| Sync the file | Every read would take a sync, and a lost disk would still drop calls. |
| Answer once the event is in the log | Every read would take a commit, and stop with a full disk or without a leader. Reads are promised to go on there, so the gap would stay. |
| Send the event to another keeper first | It takes a round trip between sites for each read, and one keeper must serve alone. |
