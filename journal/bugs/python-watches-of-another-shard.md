# The Python example's watches all got the first one's shard (UG6)

**Who found it.** An independent check of the clients.

**How it showed.** One client listed and watched each of four shards in turn. Its copy had 9 of 40 records, and no error.

**Cause.** Metadata holds for a whole call, and the library puts all watches in one.

**Fix.** Each set of metadata has a call of its own. A request id is no part of it. A call without watches is closed when other metadata is next used, so that one for each `blindlog-user` does not pile up.

**Test.** `TestTheExamplesKeepTheirLeasesAndWatchesAndEndWithTheirClient`.

**Cost.** Callbacks of watches with different metadata run in different threads.
