# Connections that were once busy kept megabytes that nobody paid for

**How it showed.** An idle connection takes 54 KiB, but one that had once had 2,000 calls under way took 2 MiB. So one name could take a keeper to 16 GiB with its 8,192 connections.
One connection whose short watch responses were not read took 367 MiB.

**Who found it.** The author of the fix for [CL12](resets-that-go-on.md), by reading h2 and then measuring.

**Cause.** h2's tables of streams and frames never shrink, while a call's room came back when the call ended. And a frame takes some 300 bytes however short it is, as with a window of one byte.

**Fix.** A connection pays 1 KiB for each call and each unsent piece of an answer, at the most that it has had at once (`etcd-api/src/tables.rs`). A name has 768 MiB for that, which is enough for 300
connections that have each been full. Beyond that a connection that grows gets GOAWAY, and takes from the name's room for calls. When that too is gone, it is closed.
At first [a watch kept such a connection open](a-watch-that-outlived-goaway.md).

**Test.** `TestConnectionsThatWereOnceBusyDoNotPileUp`. Before, 700 connections took 1,396 MiB with no end. Now the 616th is closed, at 1,128 MiB, and another name is served.

**Cost.** Two atomic operations for each call and each piece. Speed was not measured. Frames of a request that arrive faster than their call takes them are not counted, though h2 keeps a table for them too.
