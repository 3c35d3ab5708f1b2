# A restart ends a watch from now on as compacted, though it missed nothing (W2, open)

**How it shows.** Delete any key, compact at that revision R, watch with no start revision, and restart the keeper. Go's client reports that the revision is compacted. By reading, expiry on an idle shard gets there without a Compact.
etcd delivers the next put.

**Who found it.** A tester of the clients.

**Cause.** Go's client resumes such a watch at R, not R + 1, until it has had another response. jetcd does so too, and also after a progress response. A watch from R is refused once a delete has been swept from R
(`first_revision` in `records/src/watch/mod.rs`). The keeper cannot tell this request from one that needs that delete, and no longer knows which key it was.

**Why it is open.** These ways were weighed, and none was built. Each trades an error for something worse.

- Start at R without the delete, as etcd 3.4 does. A watch that needs it then misses it in silence.
- Keep the deletes of R until a later revision is swept. On a quiet shard, a deleted record's name would then outlast Compact and every pass, against S10.
- Put R + 1 in the header of `created`. A program that resumes after that header would skip a revision.
- Send a progress response that nobody asked for. It does not help jetcd, and Go's client hands it to programs that expect an event, with no fault at all.
- Remember who made a watch from now on at R, and let only that name start there. Another process of the same name may need that delete, and would miss it in silence.
- Keep a digest of each deleted key. It says nothing about a prefix, and whoever guesses the name can confirm it.

No way of reading the request can work. Take two logs that differ only in which key was deleted at R. After Compact and a pass, S10 asks that nothing is left that tells them apart. A watch from R that needs the delete sends the same bytes as one that is resumed,
and in one of the two logs it must be refused. So it is refused in both. That leaves changing what the client sends, which is the third and the fourth way.

**What helps.** In Go, read first and watch from the revision after. Every client must in any case load again when it is told that its revision is compacted.

**Test.** `TestAWatchFromNowIsResumedAtACompactedDelete`, which is expected to fail.

## Two more ways, from reading Go's client

- It goes on after the last event of any response, `created` too, and hands `created` on only if asked. So a made-up event at R in there would have it resume at R + 1. But a program with `WithCreatedNotify` would see that event, and jetcd is not helped.
- A Compact could add an empty revision, so that no watch is created at one whose delete is gone. That does not help a watch made before the Compact, and revisions would no longer be etcd's.
