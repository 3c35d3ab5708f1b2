# The unit file restarts a node whose sync failed

**The doubt.** The runbook said to check the disk before starting the node again, and `Restart=on-failure` does so after 5 s. A tester of the operator's tools asked whether that can lose a write.

**By reading, it cannot.** Nothing that depended on the failed sync was acknowledged. The danger is that the next process believes pages which never reached the device. But logs are written past the page cache,
and `open_to_write` syncs each unfinished file and drops its pages before it is read. An acceptor writes both copies of its hard state again when it starts.

**One run.** Three acceptors and a keeper had ext4 on loop devices whose backing store was filled under load, with two other acceptors down. Three of the four stopped, their file systems went
read-only, and they were started again 200 times, stopping each time. After `e2fsck`, and with every keeper emptied, the records were all as their clients had been told.
A disk that fails once and then works was not staged on a real file system, and systemd itself was not used.

**What changed.** Only the runbook, which now says what the unit does.
