# Losing a site ended the watches of all but 2,974 clients of a name (W2)

**How it showed.** 3,600 stock clients with one name each had one watch. When two keepers were killed, all came to the third, and 626 of the watches ended with `too many requests`.

**Who found it.** A tester of the client API.

**Cause.** Each Watch call took 256 KiB of its name's 768 MiB, though a name may have 8,192 connections. And the refusal was RESOURCE_EXHAUSTED, which Go's client takes as final.

**Fix.** A connection's first such call is free (`ConnectionQuota::watch_call`). A call that finds no room is refused with UNAVAILABLE, so stock clients keep trying.

**Test.** `TestEachConnectionHasRoomForACallWithWatches`.

**Cost.** A connection may hold up to 256 KiB that its name does not pay for, which is 2 GiB for all 8,192.

The fix for [CL12](resets-that-go-on.md) had briefly made the same happen whenever a name's room for calls was full, as in a failover under overload. The same tester found that, and the new code for the refusal cures it too.
