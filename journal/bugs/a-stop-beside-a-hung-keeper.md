# UH7: a follower that is stopped while it reconnects beside a hung keeper fails

**Who found it.** An independent check of the operator's tools.

**How it shows.** With four shards, one keeper hangs, and the administrator's certificate is renewed. `backup --follow` reconnects, and gets SIGTERM meanwhile. After 20 s it exits with 1, and says that it was not up to date. It lacks the last writes until its next run. With one shard it takes about 17 s, and mostly succeeds. It came with the fix of TX4.

**Cause,** from reading the code. New connections do not know which keeper hangs. A try's first calls and both flushes of the audit trail each wait for its handshake, one after another, and the stop's 20 s run meanwhile.

**Still open.** No fix was tried. New connections would have to inherit which keepers to avoid. Leaving out one flush saves only 3 s.

**Test.** `TestAFollowerThatReconnectsBesideAHungKeeperCatchesUpAtAStop` is expected to fail. It is marked as intermittent, since a signal that comes a few seconds late finds the follower ready.
