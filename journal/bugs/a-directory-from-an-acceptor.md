# PV3: one frame from an acceptor took every keeper to gigabytes

**How it showed.** An acceptor answered a keeper's announcement with a directory of 8 MiB, and each keeper grew past 1 GB.

**Who found it.** An independent search for bugs in 0acf3d4.

**Cause.** The announcer decoded whatever came back, only to drop it. And a vacant place in a membership takes one byte on the wire and 88 in memory.

**Fix.** That link now expects `wire::Nothing`, so any message ends it undecoded. The lists of a membership and the openings of a directory are
limited as they are decoded. No other list in a reply grows more than 24 times. An acceptor's answer to a hello is JSON, which grows more, so it has 8 KiB
where it had 1 MiB.

**Tests.** `TestHostileDirectoryFillsNoKeepersMemory`. `crates/testing/fuzz-targets/tests/growth.rs` takes each byte of each message and file that a provider
can write for the length of a long list, and measures the memory. The fuzz targets had a bound on memory already, but 256 times, and inputs too short to reach it.

**Cost.** None. The encoding is the same.

## An independent attempt to break it

It held; the keepers peaked at 59 MiB. By reading, the bounds refuse nothing honest: share numbers and keepers' places are single bytes, a cluster has at most 1,024 shards, and
the status of one shard takes under 256 bytes. `status` was run on 64 shards.
