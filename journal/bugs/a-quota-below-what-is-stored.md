# A quota below what was stored stopped reads and deletes (A17)

**How it showed.** The acceptors held 103 MiB, with a reserve of 64. An operator set `quota_bytes` to 30 MiB, and restarted the nodes one at a time.
No read or delete worked again, so nothing could bring the log under the quota. The disks had gigabytes free.

**Who found it.** A tester of the core.

**Cause.** An acceptor takes its quota and its reserve together for the size of its disk. That disk was now more than full, and took not even the slot that a new leader must commit.

**Fix.** If an acceptor starts with more than its quota, the reserve comes on top of what it holds then. Whether it is low or critical still goes by the quota,
so puts are refused, and deletes are let in as on any critical disk.

Not chosen: a quota that only makes an acceptor low, as it does a keeper. One that the others outvote would then grow without limit.

**Test.** `TestAQuotaBelowWhatIsStoredStopsNoReadOrDelete`.

**Cost.** An acceptor that is over its quota while the others have room may grow by most of a reserve after each restart.
